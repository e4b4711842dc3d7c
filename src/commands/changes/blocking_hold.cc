#include "commands/changes/blocking_hold.h"

namespace redoguard {
namespace {

constexpr Duration kHoldStatusTimeout = 60s;

Task<> forward_status(Future<Result<StorageStatus>> status, std::promise<Result<StorageStatus>> promise) {
  promise.set_value(co_await status);
}

}  // namespace

BlockingHold::BlockingHold(BlockingClient& client, const std::string& site) : client_(client), site_(site) {
  client_.run_on_loop([&](EventLoop& loop) {
    hold_.emplace(loop, site);
    tasks_.emplace();
  });
}

BlockingHold::~BlockingHold() {
  client_.run_on_loop([this](EventLoop& /*loop*/) {
    tasks_.reset();
    hold_.reset();
  });
}

Result<StorageStatus> BlockingHold::acquire_hold(std::string_view reader_name, HoldScope scope,
                                                 Duration timeout) {
  std::promise<Result<StorageStatus>> promise;
  std::future<Result<StorageStatus>> status = promise.get_future();
  client_.run_on_loop([&](EventLoop& /*loop*/) {
    tasks_->start_task(forward_status(hold_->acquire_hold(reader_name, scope, timeout), std::move(promise)));
  });
  return status.get();
}

Result<> BlockingHold::check_hold(const StorageStatus& status) const {
  Result<> validity;
  client_.run_on_loop([&](EventLoop& /*loop*/) { validity = hold_->check_hold(status); });
  return validity;
}

Result<> BlockingHold::check_current_status() const {
  return client_.send_request({site_}, GetStorageStatus{}, kHoldStatusTimeout)
      .and_then([this](const StorageStatus& status) { return check_hold(status); });
}

}  // namespace redoguard
