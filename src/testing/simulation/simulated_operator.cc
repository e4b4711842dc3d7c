#include "testing/simulation/simulated_operator.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "cluster/control/protection_terms.h"
#include "cluster/control/record_order.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kStatusTimeout = 300ms;

}  // namespace

SimulatedOperator::SimulatedOperator(Environment& environment, SimulatedCluster& cluster, History& history)
    : scheduler_(environment.get_scheduler()),
      cluster_(cluster),
      history_(history),
      process_(environment.create_process({kSite, {1}})),
      loop_(process_.create_loop("main")),
      create_store_([&cluster](EventLoop& loop) { return cluster.get_store().create_client(loop); }),
      collector_(loop_, cluster.get_settings().sites, create_store_, kStatusTimeout),
      poll_timer_(loop_.create_timer([this] { poll_status(); })) {
  poll_timer_->start_after(kPollInterval);
}

void SimulatedOperator::start_initialization() {
  const std::vector<std::string> sites = cluster_.list_sites();
  start_command("init", sites[0], [&](OperatorClient& client, OperatorClient::Callback callback) {
    client.initialize_cluster(sites[0], cluster_.get_settings().standby_list, std::move(callback));
  });
}

void SimulatedOperator::start_failover(const std::string& site, const FailoverOptions& options) {
  start_command(options.accepts_data_loss ? "forced failover" : "failover", site,
                [&](OperatorClient& client, OperatorClient::Callback callback) {
                  if (options.accepts_data_loss) sites_accepting_loss_.insert(site);
                  client.promote_site(site, options, std::move(callback));
                });
}

void SimulatedOperator::start_switchover(const std::string& site) {
  start_command("switchover", site, [&](OperatorClient& client, OperatorClient::Callback callback) {
    client.switch_primary(site, std::move(callback));
  });
}

void SimulatedOperator::start_protection_change(ProtectionMode mode, const std::string& synchronous_site) {
  start_command(fmt::format("set-protection {}", get_protection_mode_name(mode)), synchronous_site,
                [&](OperatorClient& client, OperatorClient::Callback callback) {
                  is_rewind_expected_ |= mode != ProtectionMode::kMaximumProtection;
                  client.set_protection(mode, synchronous_site, std::move(callback));
                });
}

std::optional<SimulatedOperator::AdvisedFailover> SimulatedOperator::find_advised_failover() const {
  std::vector<std::string> commands = absl::StrSplit(describe_status(), '`');
  std::erase_if(commands,
                [](const std::string& text) { return !text.starts_with("redoguard failover --to "); });
  if (commands.empty()) return std::nullopt;
  const std::vector<std::string> words = absl::StrSplit(scheduler_.draw_element(commands), ' ');
  AdvisedFailover advice{words[3]};
  if (const auto option = std::ranges::find(words, "--sites-off"); option != words.end()) {
    advice.sites_off = absl::StrSplit(*std::next(option), ',');
  }
  return advice;
}

void SimulatedOperator::start_forced_recovery() {
  const std::optional<AdvisedFailover> advice = find_advised_failover();
  const std::optional<std::string> site = advice ? advice->site : find_successor_of_old_disk();
  if (site && commands_.empty()) start_failover(*site, {.accepts_data_loss = true});
}

// The runbook "Two old disks".
std::optional<std::string> SimulatedOperator::find_successor_of_old_disk() const {
  const std::string reason = fmt::format("site {} has an old disk", record_.configuration.primary_site);
  if (describe_status().find(reason) == std::string::npos ||
      std::ranges::any_of(status_.sites, &SiteReport::holds_all_commits)) {
    return std::nullopt;
  }
  std::optional<std::tuple<bool, Scn, std::string>> best;
  for (const auto& [site, status] : status_.state.statuses) {
    const bool is_promotable = check_promotable(record_, site, status_.state.statuses).has_value();
    if (!is_promotable && !is_deposed(record_, site, status_.state.statuses)) continue;
    best = std::max(best, std::optional(std::tuple(is_promotable, status.get_watermark(), site)));
  }
  return best ? std::optional(std::get<std::string>(*best)) : std::nullopt;
}

void SimulatedOperator::interrupt_commands() {
  if (!commands_.empty()) spdlog::info("operator interrupted");
  commands_.clear();
  command_end_time_ = scheduler_.get_time();
}

void SimulatedOperator::wait_for_commands() {
  const uint64_t repair_percent = std::exchange(repair_percent_, 0);
  if (!scheduler_.run_until([&] { return commands_.empty(); }, 10s)) interrupt_commands();
  repair_percent_ = repair_percent;
}

void SimulatedOperator::wait_for_status() {
  if (!scheduler_.run_until([this, time = scheduler_.get_time()] { return status_time_ > time; }, 10s)) {
    throw Violation("no progress: the collection of the status does not end");
  }
}

bool SimulatedOperator::has_copy_outside(const std::string& site) const {
  return std::ranges::any_of(status_.state.statuses, [&](const auto& entry) {
    return entry.first != site && check_promotable(record_, entry.first, status_.state.statuses);
  });
}

bool SimulatedOperator::is_primary_open() const {
  const SiteStatus* primary = find_site_status(status_.state.statuses, record_.configuration.primary_site);
  return primary != nullptr && primary->is_open_primary_of(record_);
}

bool SimulatedOperator::is_synchronous_standby_empty() const {
  const auto is_empty = [&](const std::string& site) {
    const SiteStatus* status = find_site_status(status_.state.statuses, site);
    return status != nullptr && status->is_empty();
  };
  // A restarted primary must also be compared with a replaced standby, until a site has passed a later
  // barrier.
  const auto is_required_and_empty = [&](const ProtectionTerm& term) {
    return is_empty(term.get_standby()) &&
           std::ranges::none_of(status_.state.statuses, [&](const auto& entry) {
             const auto& [site, status] = entry;
             return site != record_.configuration.primary_site && !status.is_empty() &&
                    status.is_in_epoch_of(record_) && status.get_verified_term() > term.id;
           });
  };
  return is_empty(record_.configuration.synchronous_site) ||
         std::ranges::any_of(list_live_terms(record_), is_required_and_empty);
}

bool SimulatedOperator::is_complete_since(Duration time) const {
  return are_all_sites_following_since(time) && !is_standby_return_pending(record_);
}

bool SimulatedOperator::are_all_sites_following_since(Duration time) const {
  const ClusterConfiguration& configuration = record_.configuration;
  if (!commands_.empty() || record_.is_detached || status_time_ <= std::max(time, command_end_time_) ||
      status_.accepts_commits != true ||
      status_.actual_protection != get_protection_mode_name(configuration.protection_mode)) {
    return false;
  }
  return std::ranges::all_of(status_.sites, [&](const SiteReport& report) {
    const SiteStatus* status = find_site_status(status_.state.statuses, report.name);
    const bool must_be_ready =
        report.name == configuration.synchronous_site && configuration.requires_standby();
    return status != nullptr && status->is_in_epoch_of(record_) && status->is_verified() &&
           !report.needs_seed &&
           status->storage.view.members.size() == cluster_.list_instances(report.name).size() &&
           (report.holds_all_commits || !must_be_ready);
  });
}

bool SimulatedOperator::have_standbys_caught_up() const {
  const SiteStatus* primary = find_site_status(status_.state.statuses, record_.configuration.primary_site);
  return primary != nullptr && std::ranges::all_of(status_.state.statuses, [&](const auto& entry) {
           return check_transport_lag(entry.first, get_transport_lag(*primary, entry.second)).has_value();
         });
}

std::string SimulatedOperator::describe_status() const {
  std::string text = fmt::format("epoch={} protection={} refusal=\"{}\"", record_.configuration.epoch,
                                 status_.actual_protection, status_.refusal);
  for (const SiteReport& site : status_.sites) {
    text += fmt::format(" | {} {} watermark={} published={}: {}", site.name, site.role,
                        site.watermark_scn.value_or(Scn{}), site.published_scn.value_or(Scn{}),
                        fmt::join(site.reasons, "; "));
  }
  return text;
}

std::vector<PermittedLoss> SimulatedOperator::list_reported_losses() const {
  const EpochTracker& tracker = cluster_.get_epoch_tracker();
  std::vector<PermittedLoss> losses;
  std::set<size_t> ancestor_indexes;
  for (const auto& [number, epoch] : epochs_) {
    const Promotion& promotion = epoch.promotion;
    const size_t epoch_index = tracker.find_epoch_index(promotion.id);
    ancestor_indexes.insert(epoch_index);
    // The forced promotion that restored an epoch of a fork must report its loss too.
    if (promotion.is_lossless || promotion.reason == PromotionReason::kUnknown) continue;
    if (!sites_accepting_loss_.contains(promotion.target)) {
      throw Violation("data loss without consent: epoch={} site={}", number, promotion.target);
    }
    losses.push_back(
        {0, epoch_index, epoch.complete_scn, epoch.complete_time, !promotion.keeps_durable_vector});
    if (const EpochCut* cut = record_.configuration.find_cut({number.value - 1});
        cut != nullptr && epoch_index < tracker.get_epochs().size()) {
      losses.back().max_kept_scn = cut->kept.get_maximum();
    }
    // A promotion cannot report the epochs of a fork whose primary was off.
    for (size_t index = 0; index < epoch_index; ++index) {
      const EpochTracker::OpenedEpoch& other = tracker.get_epochs()[index];
      if (other.forced_epoch_id != 0 &&
          !ancestor_indexes.contains(tracker.find_epoch_index(other.forced_epoch_id)) &&
          std::ranges::count(promotion.sites_off, other.site) != 0) {
        losses.push_back({index, index + 1});
      }
    }
  }
  return losses;
}

void SimulatedOperator::check_rewinds() const {
  if (has_rewound_site_ && history_.losses.empty() && !is_rewind_expected_) {
    throw Violation("unprotected page in a data file: a rejoin copied pages after a lossless failover");
  }
}

void SimulatedOperator::start_command(const std::string& name, const std::string& site,
                                      const Procedure& procedure) {
  if (commands_.size() >= max_command_count_) return;
  spdlog::info("operator {}: site={}", name, site);
  const uint64_t id = ++last_command_id_;
  commands_[id] = std::make_unique<OperatorClient>(
      loop_, cluster_.get_settings().sites, create_store_,
      OperatorSettings{.timeout = 3s,
                       .status_timeout = kStatusTimeout,
                       .max_status_timeout = kStatusTimeout,
                       .request_timeout = 2s,
                       .poll_interval = 50ms,
                       .copy_batch_page_count = scheduler_.draw_element({16U, 128U}),
                       .copy_progress_page_count = scheduler_.draw_element({64U, 4096U})});
  procedure(*commands_[id], [this, name, site, id](const Result<std::string>& result) {
    if (commands_.erase(id) == 0) return;
    spdlog::info("operator {} {}: {}", name, result ? "finished" : "failed",
                 result ? *result : result.error().message);
    if (!result && result.error().message.find("--discard-data") != std::string::npos)
      sites_to_discard_.insert(site);
    command_end_time_ = scheduler_.get_time();
  });
}

void SimulatedOperator::poll_status() {
  collector_.collect_status([this, start_time = scheduler_.get_time()](ClusterStatus status) {
    status_ = std::move(status);
    status_time_ = start_time;
    poll_timer_->start_after(kPollInterval);
    if (status_.state.record) adopt_record(*status_.state.record);
    record_lags();
    spdlog::debug("status: {}", describe_status());
    if (record_.is_initialized && commands_.empty() && is_primary_open() &&
        scheduler_.draw_percent(repair_percent_)) {
      for (const SiteReport& report : status_.sites) repair_site(report);
    }
  });
}

void SimulatedOperator::adopt_record(const ClusterRecord& record) {
  if (includes_record(record_, record)) return;
  record_ = record;
  epochs_.erase(epochs_.lower_bound(record_.get_first_epoch()), epochs_.end());
  for (Epoch epoch = record_.get_first_epoch(); epoch <= record_.configuration.epoch; ++epoch.value) {
    epochs_[epoch] = record_.get_epoch(epoch);
  }
}

void SimulatedOperator::read_stored_record() {
  const MemoryStore::Image image = cluster_.get_store().copy_image(record_.configuration.primary_site);
  adopt_record(decode_cluster_record(image->values.at(kRecordKey).value).value());
}

// The lag was measured after `status_time_`, so the commit point's time is at least the one recorded here.
void SimulatedOperator::record_lags() {
  // An operator whose clock is behind understates a lag.
  if (history_.clocks.has_backward_step(status_time_, scheduler_.get_time())) return;
  for (const SiteReport& report : status_.sites) {
    if (!report.published_scn || !report.apply_lag) continue;
    const CommitPoint point{*report.published_scn, kWallClockStart + std::chrono::floor<WallTime::duration>(
                                                                         status_time_ - *report.apply_lag)};
    history_.reported_lags.push_back({{report.name},
                                      false,
                                      status_time_,
                                      scheduler_.get_time(),
                                      point,
                                      cluster_.get_epoch_tracker().find_epoch_index(report.name, point)});
  }
}

void SimulatedOperator::repair_site(const SiteReport& report) {
  const SiteStatus* status = find_site_status(status_.state.statuses, report.name);
  if (commands_.size() >= max_command_count_ || status == nullptr ||
      report.name == record_.configuration.primary_site)
    return;
  const auto is_advised = [&](std::string_view text) {
    return std::ranges::any_of(
        report.reasons, [&](const std::string& reason) { return reason.find(text) != std::string::npos; });
  };
  const bool discards_data = sites_to_discard_.erase(report.name) != 0 || is_advised("--discard-data");
  // An operator need not wait for the automatic rejoin.
  const bool races_with_site = report.role == "deposed" && scheduler_.draw_percent(25);
  if (discards_data) {
    start_copy(report.name, CopyKind::kDiscardingSeed);
  } else if (races_with_site || is_advised("`redoguard rejoin")) {
    start_copy(report.name, CopyKind::kRejoin);
  } else if (is_advised("`redoguard seed")) {
    start_copy(report.name, CopyKind::kSeed);
  }
}

void SimulatedOperator::start_copy(const std::string& site, CopyKind kind) {
  CopyOptions options{.discards_data = kind == CopyKind::kDiscardingSeed};
  options.export_transactions = [this, site](const ExportRequest& request) {
    cluster_.get_redo_tracker().record_export(site, request);
    spdlog::info("operator exports transactions: site={} last_kept_scn={}", site,
                 request.limit ? get_kept_scn(*request.limit) : Scn{});
    return Result<ExportReport>(ExportReport{"exported"});
  };
  const bool is_rejoin = kind == CopyKind::kRejoin;
  if (is_rejoin) options.on_progress = [this](uint64_t, uint64_t) { has_rewound_site_ = true; };
  start_command(is_rejoin ? "rejoin" : "seed", site,
                [&](OperatorClient& client, OperatorClient::Callback callback) {
                  is_rejoin ? client.rejoin_site(site, options, std::move(callback))
                            : client.seed_site(site, options, std::move(callback));
                });
}

}  // namespace redoguard
