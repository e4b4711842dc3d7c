#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/identifiers.h"
#include "common/base/time.h"
#include "query/sql/access/role_id.h"
#include "query/sql/functions/random_source.h"
#include "query/sql/functions/row_lock_observer.h"
#include "query/sql/functions/sequence_source.h"
#include "query/sql/types/time_zone.h"
#include "query/sql/types/types.h"
#include "query/sql/types/work_meter.h"

namespace redoguard {
class LeafCache;
}  // namespace redoguard

namespace redoguard::sql {

struct DeferredCheck;
class LockDecisions;
class PlacementStamps;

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

// Defined in session_description.h.
enum class SessionSignal : uint8_t;
struct ActingRole;
struct InstanceSessions;

// What only a session can answer. Every method may block and throw.
class SessionFunctions : public TimeZoneResolver {
 public:
  // Calls report_notice. Notices are buffered, so it throws 54000 once those of the statement are too large.
  void add_notice(std::string_view code, std::string_view message);
  // Called whenever the WorkMeter reports; throws to cancel the statement.
  virtual void check_for_interrupt() = 0;
  virtual void report_notice(std::string_view code, std::string_view message) = 0;
  // The remaining methods are called only by a plan with uses_session_functions.
  virtual bool is_in_recovery() = 0;
  virtual Scn get_current_scn() = 0;
  virtual std::optional<Scn> get_last_commit_scn() = 0;  // nullopt is NULL.
  virtual Scn wait_for_scn(Scn scn) = 0;                 // Returns the SCN that was reached.
  virtual std::vector<ReplicationRow> fetch_replication_rows() = 0;
  virtual uint32_t get_process_id() = 0;
  virtual std::vector<InstanceSessions> fetch_site_sessions(const ActingRole& role) = 0;
  // False if there is none.
  virtual bool signal_session(const ActingRole& role, int32_t process_id, SessionSignal signal) = 0;
  virtual std::string get_user_name() = 0;
  virtual std::string get_database_name() = 0;
  virtual std::string get_setting(std::string_view name) = 0;  // As SHOW.
  virtual void change_setting(std::string_view name, std::optional<std::string_view> value,
                              bool is_local) = 0;  // As SET.

 private:
  size_t notice_size_ = 0;
};

struct Evaluator;
struct Expression;

// Evaluates subqueries, and the functions of the system catalog.
class ExternalEvaluator {
 public:
  virtual ~ExternalEvaluator() = default;
  virtual Value evaluate_external(const Expression& expression, const Evaluator& evaluator) = 0;
  // Throws 42501 unless the statement's role may read the last value of the session.
  virtual void authorize_last_value() = 0;
};

// One per execution of a transaction. Equal contexts, statements and pages give equal results.
struct ExecutionContext {
  void add_cost(size_t cost) const {
    if (work_meter != nullptr) work_meter->add_cost(cost);
  }
  void report_notice(std::string_view code, std::string_view message) const {
    if (session != nullptr) session->add_notice(code, message);
  }
  [[nodiscard]] TimeZoneResolver* get_zone_resolver() const {
    return session != nullptr ? session : zone_resolver;
  }

  WallTime transaction_time{};  // now().
  TimeZone time_zone;
  // A table without a primary key has the hidden key (origin, transaction_time, row_sequence). `origin` is
  // the session's instance, so that instances append to different pages. `row_sequence` starts at 0.
  uint8_t origin = 0;
  uint32_t row_sequence = 0;
  HistoryBranch branch;                       // At the start of the transaction.
  SessionFunctions* session = nullptr;        // nullptr on a writer.
  TimeZoneResolver* zone_resolver = nullptr;  // Takes the place of `session` for the zone names in values.
  RandomSource* random = nullptr;             // Required if Plan::random_call_count is not 0.
  WorkMeter* work_meter = nullptr;            // Set by the running statement.
  // Only for a run that will be rolled back. Its large values are kept here, so that its results do not
  // depend on the allocation and usage pages, which every commit of such a value changes.
  Bytes* temporary_values = nullptr;
  // Unless it is 0, a schema change may leave a pending change with this identifier, which is then its row
  // count.
  uint64_t pending_change_id = 0;
  std::optional<WallTime> first_step_time;  // With `pending_change_id`; see verify_next_rows.
  ExternalEvaluator* external_evaluator = nullptr;
  uint64_t copied_row_count = 0;  // Of the earlier batches of a COPY FROM.
  // For the literals of a statement that was prepared in another zone than `time_zone`.
  std::optional<TimeZone> literal_time_zone;
  RowLockObserver* lock_observer = nullptr;
  LockDecisions* lock_decisions = nullptr;  // Required for SKIP LOCKED and NOWAIT to see locks.
  SequenceSource* sequences = nullptr;
  std::vector<SequenceAssignment>* sequence_assignments = nullptr;  // Set for a plan with assigns_sequences.
  std::vector<DeferredCheck>* deferred_checks = nullptr;  // Only the execution that commits needs them.
  RoleId role_id = kAdministratorRoleId;                  // Whose privileges the statement has.
  // Set once a function with SECURITY DEFINER, or a referential action, has replaced the session's `role_id`.
  bool has_switched_role = false;
  std::string_view switched_role_name;          // Valid only for a plan with uses_session_functions.
  PlacementStamps* placement_stamps = nullptr;  // Only a writer has them.
  LeafCache* leaf_cache = nullptr;              // Only a short commit on a writer has it.
  ByteSpan constraint_modes;                    // An encoded ConstraintModes, or empty.
  // From `transaction_time` to statement_timestamp() and to clock_timestamp(). Like `random`, they are set
  // only if Plan::random_call_count is not 0.
  WallTime::duration statement_offset{};
  WallTime::duration clock_offset{};
};

class RowSink {
 public:
  virtual ~RowSink() = default;
  // One value per Plan::columns, valid during the call. May block and throw.
  virtual void write_row(std::span<const Value> values) = 0;

  bool needs_rows = true;  // A query ends once write_row has cleared it. A write ignores it.
};

}  // namespace redoguard::sql
