#pragma once

#include "cluster/log/stream_set.h"

namespace redoguard {

// Whether values may be appended and programs may run. A full disk is judged for each program instead.
struct Admission {
  const char* block_reason = nullptr;  // Why they may not.
  bool is_outage = false;              // That has lasted too long to keep clients waiting.
  bool is_pacing = false;              // The reason comes and goes, so commits are only slower.
  RedoCredit credit;

  [[nodiscard]] bool is_granted() const { return block_reason == nullptr; }
};

[[nodiscard]] Admission decide_admission(const LogContext& context, const StreamSet& streams, TimePoint now);
// nullptr unless the disk of a site that commits wait for is full.
[[nodiscard]] const char* find_disk_full_reason(const LogContext& context);
// Why commits that are admitted would not be acknowledged; nullptr if they would.
[[nodiscard]] const char* find_reply_block_reason(const LogContext& context, const StreamSet& streams,
                                                  TimePoint now);

}  // namespace redoguard
