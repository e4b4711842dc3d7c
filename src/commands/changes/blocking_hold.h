#pragma once

#include "common/protocol/hold_client.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

// A HoldClient for ordinary threads. The loop of `client` renews it, also while the reader is blocked.
class BlockingHold {
 public:
  // `client` must outlive the hold.
  BlockingHold(BlockingClient& client, const std::string& site);
  ~BlockingHold();
  BlockingHold(const BlockingHold&) = delete;
  BlockingHold& operator=(const BlockingHold&) = delete;

  [[nodiscard]] Result<StorageStatus> acquire_hold(std::string_view reader_name, HoldScope scope,
                                                   Duration timeout);
  [[nodiscard]] Result<> check_hold(const StorageStatus& status) const;
  // Replaces a kNotFound in `response` with the error of check_hold if the hold is lost.
  template <typename T>
  [[nodiscard]] Result<T> check_response(Result<T> response) const {
    if (response || response.error().code != ErrorCode::kNotFound) return response;
    return check_current_status().and_then([&] { return std::move(response); });
  }

 private:
  [[nodiscard]] Result<> check_current_status() const;

  BlockingClient& client_;
  const std::string site_;
  // Both are used and destroyed on the loop.
  std::optional<HoldClient> hold_;
  std::optional<TaskScope> tasks_;
};

}  // namespace redoguard
