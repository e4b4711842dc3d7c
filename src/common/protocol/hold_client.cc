#include "common/protocol/hold_client.h"

namespace redoguard {
namespace {

constexpr Duration kRenewalInterval = 5s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

HoldClient::HoldClient(EventLoop& loop, const std::string& site)
    : site_(site),
      id_(loop.generate_random()),
      client_(loop, {site}),
      renewal_timer_(loop.create_timer([this] { renew_hold(); })) {
  client_.handle_close([this] { renewal_timer_->start_after(kRetryInterval); });
}

Future<Result<StorageStatus>> HoldClient::acquire_hold(std::string_view reader_name, HoldScope scope,
                                                       Duration timeout) {
  if (owner_.empty()) owner_ = fmt::format("{}/{:016x}", reader_name, id_);
  is_acquiring_ = true;
  Future<Result<StorageStatus>> future;
  const StoreHold request{{.owner = owner_, .lifetime = kReaderHoldLifetime}, scope};
  client_.send_request(request, timeout, [this, future](Result<StorageStatus> status) {
    is_acquiring_ = false;
    if (const RetentionHold* hold = status ? status->find_hold(owner_) : nullptr)
      renewal_ = {*hold, HoldScope::kExplicit, status->view.record.configuration.database_id};
    renewal_timer_->start_after(status ? kRenewalInterval : kRetryInterval);
    future.set_value(std::move(status));
  });
  return future;
}

void HoldClient::renew_hold() {
  if (!renewal_ || is_acquiring_) return;
  renewal_timer_->start_after(kRenewalInterval);
  client_.send_request(*renewal_, kReaderHoldLifetime, [](const Result<StorageStatus>& /*status*/) {});
}

Result<> HoldClient::check_hold(const StorageStatus& status) const {
  if (!renewal_) return {};
  const RetentionHold& hold = renewal_->hold;
  const auto is_retained = [](RedoOffset offset, const StreamExtent& extent) {
    return offset >= extent.start.offset;
  };
  if (status.deletion_scn <= hold.scn &&
      (hold.offsets.empty() || std::ranges::equal(hold.offsets, status.streams, is_retained)))
    return {};
  return make_error(
      ErrorCode::kSnapshotTooOld,
      "this command has lost its retention hold on site {}, which has recycled redo or deleted "
      "values: the disk is nearly full, storage has restarted, or the command was disconnected or "
      "stalled for {} s; repeat the command",
      site_, kReaderHoldLifetime / 1s);
}

}  // namespace redoguard
