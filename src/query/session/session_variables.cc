#include "query/session/session_variables.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "query/program/backend_messages.h"
#include "query/session/errors.h"
#include "query/sql/types/qualified_name.h"

namespace redoguard {
namespace {

// Debian builds Abseil with its own string_view.
absl::string_view convert_view(std::string_view text) { return {text.data(), text.size()}; }

bool are_equal_ignoring_case(std::string_view left, std::string_view right) {
  return absl::EqualsIgnoreCase(convert_view(left), convert_view(right));
}

const std::string_view* find_choice(std::string_view value, std::span<const std::string_view> choices) {
  const auto found = std::ranges::find_if(
      choices, [&](std::string_view choice) { return are_equal_ignoring_case(choice, value); });
  return found == choices.end() ? nullptr : &*found;
}

// One assignment. A normalizer validates `value`, updates the typed copy in `values`, and returns the text.
struct Assignment {
  [[noreturn]] void throw_invalid_value() const {
    sql::throw_error(sqlstate::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")", name,
                     value);
  }
  [[noreturn]] void throw_unsupported_value() const {
    sql::throw_unsupported(fmt::format(R"(value "{}" of parameter "{}")", value, name));
  }

  std::string_view name;
  std::string_view value;
  std::string_view default_text;
  VariableValues& values;
};

struct TimeUnit {
  std::string_view name;
  double milliseconds;
};
constexpr std::array<TimeUnit, 6> kTimeUnits{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"us", 0.001}}};

std::string normalize_duration(const Assignment& assignment, Duration& duration) {
  // As in PostgreSQL, an integer can be octal or hexadecimal.
  const std::string text(assignment.value);
  char* number_end = nullptr;
  auto number = static_cast<double>(std::strtol(text.c_str(), &number_end, 0));
  if (*number_end == '.' || *number_end == 'e' || *number_end == 'E')
    number = std::strtod(text.c_str(), &number_end);
  const std::string unit_name(absl::StripAsciiWhitespace(number_end));
  const auto* unit = std::ranges::find(kTimeUnits, unit_name.empty() ? "ms" : unit_name, &TimeUnit::name);
  if (unit == kTimeUnits.end() || number_end == text.c_str()) assignment.throw_invalid_value();
  const double milliseconds = std::nearbyint(number * unit->milliseconds);
  if (milliseconds < 0 || milliseconds > std::numeric_limits<int32_t>::max())
    assignment.throw_invalid_value();
  duration = std::chrono::milliseconds(static_cast<int64_t>(milliseconds));
  if (milliseconds == 0) return "0";
  unit = std::ranges::find_if(
      kTimeUnits, [&](const TimeUnit& larger) { return std::fmod(milliseconds, larger.milliseconds) == 0; });
  return fmt::format("{}{}", static_cast<int64_t>(milliseconds / unit->milliseconds), unit->name);
}

std::string normalize_statement_timeout(const Assignment& assignment) {
  return normalize_duration(assignment, assignment.values.statement_timeout);
}

std::string normalize_max_standby_lag(const Assignment& assignment) {
  return normalize_duration(assignment, assignment.values.max_standby_lag);
}

std::string normalize_lock_timeout(const Assignment& assignment) {
  return normalize_duration(assignment, assignment.values.lock_timeout);
}

std::string normalize_time_zone(const Assignment& assignment) {
  std::optional<sql::NamedTimeZone> time_zone = sql::find_time_zone(assignment.value);
  if (!time_zone) {
    // A POSIX zone with daylight saving time has a second name after its offset.
    const std::string_view value = assignment.value;
    const auto* offset = std::ranges::find_if(value, absl::ascii_isdigit);
    if (std::any_of(offset, value.end(), absl::ascii_isalpha)) assignment.throw_unsupported_value();
    assignment.throw_invalid_value();
  }
  assignment.values.time_zone = std::move(*time_zone);
  return assignment.values.time_zone.name;
}

std::string normalize_read_only(const Assignment& assignment) {
  assignment.values.is_read_only_by_default = parse_boolean_setting(assignment.name, assignment.value);
  return assignment.values.is_read_only_by_default ? "on" : "off";
}

std::string normalize_isolation(const Assignment& assignment) {
  return std::string(parse_isolation_level(assignment.name, assignment.value));
}

std::string normalize_application_name(const Assignment& assignment) {
  std::string name(assignment.value.substr(0, 63));
  std::ranges::replace_if(
      name, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return name;
}

std::string normalize_encoding(const Assignment& assignment) {
  // As in PostgreSQL, only letters and digits count: asyncpg sends 'utf-8' with the quotes.
  std::string name = absl::AsciiStrToLower(convert_view(assignment.value));
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  if (name == "utf8" || name == "unicode") return "UTF8";
  // SQL_ASCII asks for no conversion.
  if (name == "sqlascii") return "SQL_ASCII";
  assignment.throw_unsupported_value();
}

// Accepts a list whose elements are all in `choices`.
void check_list_elements(const Assignment& assignment, std::span<const std::string_view> choices) {
  for (const absl::string_view element :
       absl::StrSplit(convert_view(assignment.value), absl::ByAnyChar(", \""), absl::SkipEmpty())) {
    if (find_choice({element.data(), element.size()}, choices) == nullptr)
      assignment.throw_unsupported_value();
  }
}

std::string normalize_date_style(const Assignment& assignment) {
  static constexpr std::array<std::string_view, 3> kStyles{"ISO", "MDY", "US"};
  check_list_elements(assignment, kStyles);
  return std::string(assignment.default_text);
}

size_t find_variable_index(std::string_view name);

void set_search_path_prefix(VariableValues& values, std::string_view search_path) {
  const std::string& user_schema = *values.texts[find_variable_index(sql::kUserSchemaVariable)];
  values.search_path_prefix = sql::make_search_path_prefix(sql::parse_search_path(search_path, user_schema));
}

std::string normalize_search_path(const Assignment& assignment) {
  set_search_path_prefix(assignment.values, assignment.value);
  return std::string(assignment.value);
}

// Floats always have their shortest exact form, as for the values above 0.
std::string normalize_float_digits(const Assignment& assignment) {
  int digit_count = 0;
  if (!absl::SimpleAtoi(convert_view(assignment.value), &digit_count) || digit_count < -15 ||
      digit_count > 3) {
    assignment.throw_invalid_value();
  }
  return std::to_string(digit_count);
}

std::string normalize_message_level(const Assignment& assignment) {
  static constexpr std::array<std::string_view, 4> kLevels{"log", "notice", "warning", "error"};
  const std::string_view* level = find_choice(assignment.value, kLevels);
  if (level == nullptr) assignment.throw_unsupported_value();
  assignment.values.are_notices_enabled = *level != "warning" && *level != "error";
  return std::string(*level);
}

// For a switch that has no effect here.
std::string normalize_unused_switch(const Assignment& assignment) {
  return parse_boolean_setting(assignment.name, assignment.value) ? "on" : "off";
}

std::string accept_only_default(const Assignment& assignment) {
  if (!are_equal_ignoring_case(assignment.value, assignment.default_text))
    assignment.throw_unsupported_value();
  return std::string(assignment.default_text);
}

struct VariableDefinition {
  std::string_view name;
  std::string_view default_text;
  std::string (*normalize_value)(const Assignment&);  // nullptr if the variable cannot be changed.
  bool is_reported = false;
};

constexpr auto kDefinitions = std::to_array<VariableDefinition>({
    {"application_name", "", normalize_application_name, true},
    {"bytea_output", "hex", accept_only_default},
    {"check_function_bodies", "on", normalize_unused_switch},
    {"client_encoding", "UTF8", normalize_encoding, true},
    {"client_min_messages", "notice", normalize_message_level},
    {"DateStyle", "ISO, MDY", normalize_date_style, true},
    {"default_table_access_method", "heap", accept_only_default},
    {"default_tablespace", "", accept_only_default},
    {"default_transaction_isolation", "serializable", normalize_isolation},
    {"default_transaction_read_only", "off", normalize_read_only, true},
    {"default_with_oids", "off", normalize_unused_switch},
    {"escape_string_warning", "on", normalize_unused_switch},
    {"extra_float_digits", "1", normalize_float_digits},
    {"idle_in_transaction_session_timeout", "0", accept_only_default},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", accept_only_default, true},
    {"is_superuser", "off", nullptr, true},
    {"jit", "off", accept_only_default},
    {"lock_timeout", "0", normalize_lock_timeout},
    {"max_identifier_length", "63", nullptr},
    {"max_index_keys", "32", nullptr},
    {"max_standby_lag", "0", normalize_max_standby_lag},
    {"role", "none", nullptr},
    {"search_path", R"("$user", public)", normalize_search_path},
    {"row_security", "on", normalize_unused_switch},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", "15.0 (RedoGuard)", nullptr, true},
    {"server_version_num", "150000", nullptr},
    {"session_authorization", "", nullptr, true},
    {"standard_conforming_strings", "on", accept_only_default, true},
    {"statement_timeout", "0", normalize_statement_timeout},
    {"synchronize_seqscans", "on", normalize_unused_switch},
    {"synchronous_commit", "on", accept_only_default},
    {"TimeZone", "UTC", normalize_time_zone, true},
    {"transaction_timeout", "0", accept_only_default},
    {sql::kUserSchemaVariable, "", nullptr},
    {"xmloption", "content", accept_only_default},
});

size_t find_variable_index(std::string_view name) {
  for (size_t index = 0; index < kDefinitions.size(); ++index) {
    if (are_equal_ignoring_case(kDefinitions[index].name, name)) return index;
  }
  sql::throw_unsupported(fmt::format(R"(configuration parameter "{}")", name));
}

void set_user_schema(VariableValues& values, std::string_view schema) {
  values.texts[find_variable_index(sql::kUserSchemaVariable)] = std::make_shared<std::string>(schema);
  set_search_path_prefix(values, *values.texts[find_variable_index("search_path")]);
}

std::shared_ptr<const VariableValues> replace_role(const std::shared_ptr<const VariableValues>& values,
                                                   std::optional<sql::RoleId> id, std::string_view name,
                                                   std::string_view user_schema) {
  if (values->assumed_role_id == id &&
      *values->texts[find_variable_index(sql::kUserSchemaVariable)] == user_schema)
    return values;
  auto changed = std::make_shared<VariableValues>(*values);
  changed->assumed_role_id = id;
  changed->texts[find_variable_index("role")] = std::make_shared<std::string>(name);
  set_user_schema(*changed, user_schema);
  return changed;
}

}  // namespace

SessionVariables::SessionVariables(std::string_view user_name, bool is_read_only_user)
    : is_read_only_user_(is_read_only_user) {
  VariableValues values;
  for (const VariableDefinition& definition : kDefinitions)
    values.texts.push_back(std::make_shared<std::string>(definition.default_text));
  values.texts[find_variable_index("session_authorization")] = std::make_shared<std::string>(user_name);
  current_ = assign_variable(values, find_variable_index("default_transaction_read_only"),
                             is_read_only_user ? "on" : "off");
  finish_startup();
}

const std::string& SessionVariables::get_text(std::string_view name) const {
  return *current_->texts[find_variable_index(name)];
}

size_t SessionVariables::get_unshared_size(const SessionVariables& earlier) const {
  size_t size = 0;
  for (const ValuesPointer& values : {current_, uncommitted_}) {
    if (values == earlier.current_ || values == earlier.uncommitted_) continue;
    size +=
        sizeof(VariableValues) + values->search_path_prefix.size() + std::span(values->texts).size_bytes();
    for (size_t index = 0; index < kDefinitions.size(); ++index) {
      const auto& text = values->texts[index];
      if (text != earlier.current_->texts[index] && text != earlier.uncommitted_->texts[index])
        size += sizeof(std::string) + text->capacity();
    }
  }
  return size;
}

std::string_view SessionVariables::get_display_name(std::string_view name) {
  const auto* found = std::ranges::find_if(kDefinitions, [&](const VariableDefinition& definition) {
    return are_equal_ignoring_case(definition.name, name);
  });
  return found == kDefinitions.end() ? name : found->name;
}

void SessionVariables::set_variable(std::string_view name, std::optional<std::string_view> value,
                                    bool is_local) {
  const size_t index = find_variable_index(name);
  // The session's user never changes, and resetting it also resets the role.
  if (!value && (kDefinitions[index].name == "session_authorization" || kDefinitions[index].name == "role"))
    return reset_role(is_local);
  const std::string_view text = value.value_or(*initial_->texts[index]);
  current_ = assign_variable(*current_, index, text);
  if (!is_local) uncommitted_ = assign_variable(*uncommitted_, index, text);
}

SessionVariables::ValuesPointer SessionVariables::assign_variable(const VariableValues& values, size_t index,
                                                                  std::string_view value) const {
  const VariableDefinition& definition = kDefinitions[index];
  if (definition.normalize_value == nullptr) {
    sql::throw_error(sqlstate::kCannotChangeParameter, R"(parameter "{}" cannot be changed)",
                     definition.name);
  }
  auto changed = std::make_shared<VariableValues>(values);
  changed->texts[index] = std::make_shared<std::string>(
      definition.normalize_value({definition.name, value, definition.default_text, *changed}));
  if (is_read_only_user_ && !changed->is_read_only_by_default) {
    sql::throw_error(sqlstate::kInsufficientPrivilege, R"(a read-only user cannot set "{}" to "{}")",
                     definition.name, value);
  }
  return changed;
}

void SessionVariables::set_login_schema(std::string_view schema) {
  current_ = replace_role(current_, std::nullopt, "none", schema);
  finish_startup();
}

void SessionVariables::add_user_schema(std::string_view schema, bool is_role_login) {
  for (ValuesPointer* pointer : {&initial_, &committed_, &uncommitted_, &current_}) {
    const ValuesPointer values = *pointer;
    const std::string& role = *values->texts[find_variable_index("role")];
    if (values->assumed_role_id
            ? role == schema
            : is_role_login && *values->texts[find_variable_index("session_authorization")] == schema)
      *pointer = replace_role(values, values->assumed_role_id, role, schema);
  }
}

void SessionVariables::assume_role(std::optional<sql::RoleId> id, std::string_view name,
                                   std::string_view user_schema, bool is_local) {
  current_ = replace_role(current_, id, name, user_schema);
  if (!is_local) uncommitted_ = replace_role(uncommitted_, id, name, user_schema);
}

void SessionVariables::reset_role(bool is_local) {
  assume_role(std::nullopt, "none", *initial_->texts[find_variable_index(sql::kUserSchemaVariable)],
              is_local);
}

void SessionVariables::reset_all_variables() {
  for (ValuesPointer* values : {&current_, &uncommitted_}) {
    const VariableValues& old_values = **values;
    *values =
        replace_role(initial_, old_values.assumed_role_id, *old_values.texts[find_variable_index("role")],
                     *old_values.texts[find_variable_index(sql::kUserSchemaVariable)]);
  }
}

void SessionVariables::finish_startup() { initial_ = committed_ = uncommitted_ = current_; }

void SessionVariables::commit_changes() { current_ = committed_ = uncommitted_; }

void SessionVariables::roll_back_changes() { current_ = uncommitted_ = committed_; }

void SessionVariables::roll_back_to(const SessionVariables& saved) {
  current_ = saved.current_;
  uncommitted_ = saved.uncommitted_;
}

void SessionVariables::refresh_time_zone(WallTime now) {
  if (std::chrono::abs(now - time_zone_refresh_time_) < 1s) return;
  time_zone_refresh_time_ = now;
  for (ValuesPointer* values : {&initial_, &committed_, &uncommitted_, &current_}) {
    std::optional<sql::NamedTimeZone> time_zone = sql::find_changed_time_zone((*values)->time_zone);
    if (!time_zone) continue;
    auto changed = std::make_shared<VariableValues>(**values);
    changed->time_zone = std::move(*time_zone);
    *values = std::move(changed);
  }
}

void SessionVariables::report_changes(Bytes& output) {
  if (reported_ == current_) return;
  for (size_t index = 0; index < kDefinitions.size(); ++index) {
    if (kDefinitions[index].is_reported &&
        (!reported_ || *reported_->texts[index] != *current_->texts[index])) {
      append_parameter_status(kDefinitions[index].name, *current_->texts[index], output);
    }
  }
  reported_ = current_;
}

bool parse_boolean_setting(std::string_view name, std::string_view value) {
  static constexpr auto kTrueNames =
      std::to_array<std::string_view>({"on", "1", "t", "tr", "tru", "true", "y", "ye", "yes"});
  static constexpr auto kFalseNames =
      std::to_array<std::string_view>({"of", "off", "0", "f", "fa", "fal", "fals", "false", "n", "no"});
  if (find_choice(value, kTrueNames) != nullptr) return true;
  if (find_choice(value, kFalseNames) != nullptr) return false;
  sql::throw_error(sqlstate::kInvalidParameterValue, R"(parameter "{}" requires a Boolean value, not "{}")",
                   name, value);
}

std::string_view parse_isolation_level(std::string_view name, std::string_view value) {
  static constexpr std::array<std::string_view, 4> kLevels{"serializable", "repeatable read",
                                                           "read committed", "read uncommitted"};
  if (const std::string_view* level = find_choice(value, kLevels)) return *level;
  sql::throw_error(sqlstate::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")", name,
                   value);
}

}  // namespace redoguard
