#pragma once

// Backpressure from an applier to the primary's admission. All sizes count records, and neither values nor
// padding.

#include <deque>

#include "common/base/bytes.h"
#include "common/base/identifiers.h"

namespace redoguard {

// What bounds a credit.
enum class ApplyLimit : uint8_t {
  kApplyRate,  // Commits are paced; only a credit that stays exhausted is a refusal.
  kBacklogSize,
  kCheckpointAge,
};

// Each stream may hold `size` more bytes after its entry of `received_scns`. A credit replaces the previous
// one, so a lost report costs nothing.
struct ApplyCredit {
  // The most that one frame costs until the applier has seen it. Otherwise one large transaction would stop
  // all others.
  static constexpr uint64_t kMaxFrameCost = kMebibyte;

  ScnVector received_scns;
  uint64_t size = UINT64_MAX;
  ApplyLimit limit = ApplyLimit::kApplyRate;

  // Whether writers may be waiting for the next credit, which must then be forwarded at once.
  [[nodiscard]] bool is_low() const { return size < 16 * kMaxFrameCost; }
  // Whether the site is so far behind that it would stop commits rather than pace them.
  [[nodiscard]] bool is_backlog_full() const { return size == 0 && limit != ApplyLimit::kApplyRate; }
  [[nodiscard]] const char* describe_limit() const {
    if (limit == ApplyLimit::kBacklogSize) return "redo apply is too far behind";
    if (limit == ApplyLimit::kCheckpointAge) return "the checkpoint is too far behind";
    return "redo apply is slower than the commits";
  }

  friend bool operator==(const ApplyCredit&, const ApplyCredit&) = default;
};

// What one stream has used of one applier's credit.
class CreditAccount {
 public:
  explicit CreditAccount(StreamIndex stream) : stream_(stream) {}

  void charge_frame(Scn last_scn, uint64_t records_size) {
    if (records_size == 0) return;
    if (charges_.size() < kMaxChargeCount) charges_.emplace_back();
    const uint64_t cost = std::min(records_size, ApplyCredit::kMaxFrameCost);
    charges_.back() = {last_scn, charges_.back().size + cost};
    used_size_ += cost;
  }

  void update_credit(const ApplyCredit& credit) {
    credit_ = credit;
    for (; !charges_.empty() && charges_.front().scn <= credit.received_scns[stream_]; charges_.pop_front())
      used_size_ -= charges_.front().size;
  }

  // New transactions wait while this is 0. The last one admitted may exceed it.
  [[nodiscard]] uint64_t get_remaining_size() const {
    return credit_.size - std::min(credit_.size, used_size_);
  }
  [[nodiscard]] const ApplyCredit& get_credit() const { return credit_; }

 private:
  static constexpr size_t kMaxChargeCount = 4096;

  struct Charge {
    Scn scn;
    uint64_t size = 0;
  };

  StreamIndex stream_;
  ApplyCredit credit_;
  std::deque<Charge> charges_;  // Of the frames that the applier has not seen.
  uint64_t used_size_ = 0;
};

}  // namespace redoguard
