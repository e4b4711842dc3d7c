#include "cluster/operator/automatic_rejoiner.h"

#include <spdlog/spdlog.h>

#include "cluster/control/export_rules.h"
#include "cluster/operator/rejoin_messages.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kRetryInterval = 2s;

// Commits may be waiting for this site, so a third site that is silent must cost little time. But a slow
// primary needs a longer timeout, so consecutive attempts cycle through several.
OperatorSettings get_operator_settings(uint32_t failed_attempt_count) {
  constexpr std::array<Duration, 4> kStatusTimeouts{400ms, 800ms, 1600ms, 3200ms};
  const Duration status_timeout = kStatusTimeouts[failed_attempt_count % kStatusTimeouts.size()];
  return {.timeout = 2s,
          .status_timeout = status_timeout,
          .max_status_timeout = status_timeout,
          .poll_interval = 100ms};
}

}  // namespace

AutomaticRejoiner::AutomaticRejoiner(Runtime& runtime, std::vector<SiteTopology> sites, std::string site,
                                     ConfigurationStoreFactory create_store,
                                     TransactionExporter export_transactions, RpcServer& server)
    : loop_(runtime.create_loop("rejoiner")),
      sites_(std::move(sites)),
      site_(std::move(site)),
      create_store_(std::move(create_store)),
      export_transactions_(std::move(export_transactions)),
      clients_(loop_),
      timer_(loop_) {
  server.handle_request<GetRejoinStatus>([this, &server](GetRejoinStatus, auto responder) {
    const std::lock_guard lock(failure_mutex_);
    server.send_response(responder, RejoinStatus{failure_});
  });
  server.handle_request<GetVoidExportStatus>([this, &server](GetVoidExportStatus, auto responder) {
    server.send_response(responder, VoidExportStatus{complete_epoch_id_});
  });
  tasks_.start_task(run_monitor_loop());
}

void AutomaticRejoiner::set_sites(std::vector<SiteTopology> sites) {
  loop_.post_task([this, sites = std::move(sites)] { sites_ = sites; });
}

Task<> AutomaticRejoiner::run_monitor_loop() {
  uint32_t failed_attempt_count = 0;
  while (true) {
    co_await timer_.wait_for(kPollInterval);
    const Result<SiteStatus> status =
        co_await clients_.fetch_site_status(site_, failure_timing::kStorageRequestTimeout);
    if (!status) continue;
    const std::optional<ClusterRecord>& record = status->control.newest_record;
    if (record && !status->is_empty() && !is_automatic_export_due(*record, site_, *status)) {
      const Result<> result = export_void_transactions(*record, *status);
      // The site record changes a few times after a promotion, and each change interrupts an export.
      const bool has_failed = !result && result.error().code != ErrorCode::kUnavailable;
      report_failure(
          has_failed ? fmt::format("site {} cannot export the transactions that its promotion dropped: {}",
                                   site_, result.error().message)
                     : "");
      if (!result) co_await timer_.wait_for(kRetryInterval);
      continue;
    }
    Result<std::string> outcome;
    if (record && is_automatic_export_due(*record, site_, *status))
      outcome = co_await rejoin_site(get_operator_settings(failed_attempt_count));
    failed_attempt_count = outcome ? 0 : failed_attempt_count + 1;
    if (outcome) {
      report_failure({});
    } else if (outcome.error().code == ErrorCode::kTimeout) {
      report_failure(fmt::format("site {} cannot rejoin yet: {}", site_, outcome.error().message));
    } else {
      report_failure(
          fmt::format("site {0} drops nothing until its export or `redoguard rejoin {0}` succeeds: {1}",
                      site_, outcome.error().message));
      co_await timer_.wait_for(kRetryInterval);
    }
  }
}

Task<Result<std::string>> AutomaticRejoiner::rejoin_site(OperatorSettings settings) {
  OperatorClient client(loop_, sites_, create_store_, settings);
  const Future<Result<std::string>> outcome;
  client.rejoin_site(site_, {.export_transactions = export_transactions_, .is_automatic = true},
                     [outcome](Result<std::string> result) { outcome.set_value(std::move(result)); });
  co_return co_await outcome;
}

Result<> AutomaticRejoiner::export_void_transactions(const ClusterRecord& record, const SiteStatus& status) {
  for (const EpochCut& cut : list_cuts_with_void_redo(record, site_, status)) {
    const Epoch new_epoch{cut.epoch.value + 1};
    const uint64_t epoch_id = record.get_epoch(new_epoch).promotion.id;
    if (exported_epoch_ids_.contains(epoch_id)) continue;
    const Result<ExportReport> report =
        export_transactions_({cut, new_epoch, status.storage.view.record.revision, true, false, epoch_id});
    if (!report) return get_outcome(report);
    exported_epoch_ids_.insert(epoch_id);
  }
  complete_epoch_id_ = status.control.epoch_ids.back();
  return {};
}

void AutomaticRejoiner::report_failure(const std::string& failure) {
  const std::lock_guard lock(failure_mutex_);
  if (std::exchange(failure_, failure) != failure && !failure.empty()) spdlog::warn("{}", failure);
}

}  // namespace redoguard
