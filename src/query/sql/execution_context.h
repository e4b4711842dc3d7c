#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/identifiers.h"
#include "common/base/time.h"
#include "query/sql/time_zone.h"
#include "query/sql/types.h"
#include "query/sql/work_meter.h"

namespace redoguard::sql {

// One row of the view redoguard_replication. An unknown figure is nullopt.
struct ReplicationRow {
  std::string site;
  std::string role;     // "primary", "synchronous" or "asynchronous".
  uint32_t stream = 0;  // From 1.
  std::optional<uint32_t> shipper;
  std::optional<Scn> durable_scn;
  std::optional<Scn> published_scn;
  std::optional<Duration> transport_lag;
  std::optional<Duration> apply_lag;
};

// What only a session can answer. Every method may block and throw.
class SessionFunctions : public TimeZoneResolver {
 public:
  // Called whenever the WorkMeter reports; throws to cancel the statement.
  virtual void check_for_interrupt() = 0;
  virtual void report_notice(std::string_view code, std::string_view message) = 0;
  // The remaining methods are called only by a plan with uses_session_functions.
  virtual bool is_in_recovery() = 0;
  virtual Scn get_current_scn() = 0;
  virtual std::optional<Scn> get_last_commit_scn() = 0;  // nullopt is NULL.
  virtual Scn wait_for_scn(Scn scn) = 0;                 // Returns the SCN that was reached.
  virtual std::vector<ReplicationRow> fetch_replication_rows() = 0;
  virtual std::string get_user_name() = 0;
  virtual std::string get_database_name() = 0;
  virtual std::string get_setting(std::string_view name) = 0;  // As SHOW.
};

// One per execution of a transaction. Equal contexts, statements and pages give equal results.
struct ExecutionContext {
  void add_cost(size_t cost) const {
    if (work_meter != nullptr) work_meter->add_cost(cost);
  }

  WallTime transaction_time{};  // now().
  TimeZone time_zone;
  // A table without a primary key has the hidden key (origin, transaction_time, row_sequence). `origin` is
  // the session's instance, so that instances append to different pages. `row_sequence` starts at 0.
  uint8_t origin = 0;
  uint32_t row_sequence = 0;
  SessionFunctions* session = nullptr;        // nullptr on a writer.
  TimeZoneResolver* zone_resolver = nullptr;  // Takes the place of `session` for the zone names in values.
  WorkMeter* work_meter = nullptr;            // Set by the running statement.
  // Only for a run that will be rolled back. Its large values are kept here, so that its results do not
  // depend on the allocation and usage pages, which every commit of such a value changes.
  Bytes* temporary_values = nullptr;
};

class RowSink {
 public:
  virtual ~RowSink() = default;
  // One value per Plan::columns, valid during the call. May block and throw.
  virtual void write_row(std::span<const Value> values) = 0;
};

}  // namespace redoguard::sql
