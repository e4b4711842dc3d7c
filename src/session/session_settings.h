#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/time.h"

namespace redoguard {

// One row of the view redoguard_replication. An unknown figure is nullopt.
struct ReplicationRow {
  std::string site;
  std::string role;     // "primary", "synchronous" or "asynchronous".
  uint32_t thread = 0;  // From 1.
  std::optional<uint32_t> shipper;
  std::optional<Scn> durable_scn;
  std::optional<Scn> published_scn;
  std::optional<Duration> transport_lag;
  std::optional<Duration> apply_lag;
};

struct SessionSettings {
  // Called on a session thread. The callback must run exactly once, on any thread.
  std::function<void(std::function<void(std::vector<ReplicationRow>)>)> fetch_replication_rows;
  // The statements, parameters and COPY data of one transaction; past it the answer is 54000.
  uint64_t max_program_size = 2 * kGibibyte;
};

}  // namespace redoguard
