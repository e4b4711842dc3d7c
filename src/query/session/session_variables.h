#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/time.h"
#include "query/sql/access/role_id.h"
#include "query/sql/types/time_zone.h"

namespace redoguard {

// The values of all variables of one session.
struct VariableValues {
  // As SHOW prints them, in the order of the definitions.
  std::vector<std::shared_ptr<const std::string>> texts;
  sql::NamedTimeZone time_zone{{}, "UTC"};
  std::string search_path_prefix;  // From sql::make_search_path_prefix.
  Duration statement_timeout{};    // 0 is no limit.
  Duration lock_timeout{};         // 0 is no limit.
  Duration max_standby_lag{};      // 0 is no limit.
  bool is_read_only_by_default = false;
  bool are_notices_enabled = true;
  std::optional<sql::RoleId> assumed_role_id;  // From SET ROLE.
};

// The transactional variables of SET and SHOW. Copies are cheap and independent. Names are case-insensitive.
// Methods throw sql::SqlError.
class SessionVariables {
 public:
  SessionVariables(std::string_view user_name, bool is_read_only_user);

  [[nodiscard]] const VariableValues& get_values() const { return *current_; }
  [[nodiscard]] const std::string& get_text(std::string_view name) const;
  // The memory of the values that differ from those of `earlier`, a copy from the same transaction.
  [[nodiscard]] size_t get_unshared_size(const SessionVariables& earlier) const;
  // The spelling of `name` in the column header of SHOW.
  [[nodiscard]] static std::string_view get_display_name(std::string_view name);

  // Without `value`, restores the value from the start of the session.
  void set_variable(std::string_view name, std::optional<std::string_view> value, bool is_local);
  // What "$user" in search_path stands for without SET ROLE. Call it before the other changes at startup.
  void set_login_schema(std::string_view schema);
  // Lets "$user" stand for `schema` wherever the role has that name. No rollback needs to undo it, because a
  // path may have a schema that does not exist. `is_role_login` is false for a user of the users file.
  void add_user_schema(std::string_view schema, bool is_role_login);
  // The only way to change the variable role; the caller has checked the membership. "none" has no `id`.
  // `user_schema` is empty unless a schema has the name of the role.
  void assume_role(std::optional<sql::RoleId> id, std::string_view name, std::string_view user_schema,
                   bool is_local);
  void reset_role(bool is_local);
  // As in PostgreSQL, it keeps the role.
  void reset_all_variables();
  // Makes the current values those that RESET restores.
  void finish_startup();
  void commit_changes();
  void roll_back_changes();
  // `saved` is an earlier copy from the same transaction.
  void roll_back_to(const SessionVariables& saved);
  // Adopts changed rules of the time zone, checking at most once per second. Call between transactions.
  void refresh_time_zone(WallTime now);

  // Appends a ParameterStatus for each reported variable that has changed since the last call.
  void report_changes(Bytes& output);

 private:
  using ValuesPointer = std::shared_ptr<const VariableValues>;

  [[nodiscard]] ValuesPointer assign_variable(const VariableValues& values, size_t index,
                                              std::string_view value) const;

  ValuesPointer initial_;
  ValuesPointer committed_;
  ValuesPointer uncommitted_;  // `current_` without SET LOCAL.
  ValuesPointer current_;
  ValuesPointer reported_;
  WallTime time_zone_refresh_time_{};
  bool is_read_only_user_;
};

// Parses a Boolean variable's value; throws 22023.
[[nodiscard]] bool parse_boolean_setting(std::string_view name, std::string_view value);
// Returns the lower-case name of an isolation level; throws 22023.
[[nodiscard]] std::string_view parse_isolation_level(std::string_view name, std::string_view value);

}  // namespace redoguard
