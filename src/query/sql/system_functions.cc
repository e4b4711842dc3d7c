#include "query/sql/system_functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <bit>
#include <regex>

#include "query/sql/array.h"
#include "query/sql/parse_tree.h"
#include "query/sql/scanner.h"
#include "query/sql/session_description.h"
#include "query/sql/system_execution.h"
#include "query/sql/text.h"

namespace redoguard::sql {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

constexpr int64_t kFirstCatalogRelationOid = 10'000;
constexpr int64_t kUtf8Encoding = 6;
// Of the arguments of functions that cannot be interrupted.
constexpr size_t kMaxPatternSize = 512;
constexpr size_t kMaxSearchedTextSize = 4096;

void check_search_size(std::string_view text, std::string_view pattern) {
  if (text.size() <= kMaxSearchedTextSize && pattern.size() <= kMaxPatternSize) return;
  throw_error(sqlstate::kProgramLimitExceeded,
              "a system catalog query can search at most {} bytes with a pattern of at most {} bytes",
              kMaxSearchedTextSize, kMaxPatternSize);
}

// Comments, sequences, views and statistics do not exist, and sizes are not tracked.
Value return_null(SystemExecution& /*execution*/, Arguments /*arguments*/) { return {}; }
Value return_first_argument(SystemExecution& /*execution*/, Arguments arguments) { return arguments[0]; }
// Every object is in the search path.
Value return_true(SystemExecution& /*execution*/, Arguments /*arguments*/) {
  return Value::make_boolean(true);
}

struct QualifiedName {
  std::string schema;
  std::string name;
};

QualifiedName parse_qualified_name(std::string_view text) {
  const std::vector<Token> tokens = scan_tokens(text);
  const auto read_identifier = [&](size_t index) {
    const bool is_well_formed = tokens.size() == 1 || (tokens.size() == 3 && tokens[1].is_symbol('.'));
    const TokenKind kind = is_well_formed ? tokens[index].kind : TokenKind::kOther;
    if (kind != TokenKind::kWord && kind != TokenKind::kQuotedIdentifier)
      throw_error(sqlstate::kInvalidName, "invalid name syntax: \"{}\"", abbreviate_text(text));
    const std::string word(tokens[index].text);
    return kind == TokenKind::kWord ? absl::AsciiStrToLower(word)
                                    : absl::StrReplaceAll(word.substr(1, word.size() - 2), {{"\"\"", "\""}});
  };
  return {tokens.size() == 1 ? "" : read_identifier(0), read_identifier(tokens.size() - 1)};
}

Value find_class(SystemExecution& execution, Arguments arguments) {
  const auto [schema, name] = parse_qualified_name(arguments[0].get_bytes());
  const SystemRelation* relation = find_system_relation(schema, name);
  if (relation != nullptr && schema != kInformationNamespace.name)
    return Value::make_integer(kFirstCatalogRelationOid + (relation - get_pg_catalog_relations().data()));
  if (!schema.empty() && schema != kPublicNamespace.name) return {};
  for (const SystemTable& table : execution.schema.get_tables()) {
    execution.context.add_cost(WorkMeter::kRowCost);
    if (table.name == name) return Value::make_integer(table.oid);
    const auto index = std::ranges::find(table.all_indexes, name, &Index::name);
    if (index != table.all_indexes.end()) return Value::make_integer(index->oid);
  }
  return {};
}

Value find_type(SystemExecution& execution, Arguments arguments) try {
  constexpr size_t kParseCost = 30'000;
  execution.context.add_cost(kParseCost);
  check_search_size({}, arguments[0].get_bytes());
  const auto tree = get_parse_tree(fmt::format("SELECT NULL::{}", arguments[0].get_bytes()));
  const PgQuery__SelectStmt& select = *tree->get_root().select_stmt;
  require_only_fields(select.base, {"target_list"});
  const Node& cast = *select.target_list[0]->res_target->val;
  if (cast.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return {};
  return Value::make_integer(get_type_oid(resolve_any_type_name(*cast.type_cast->type_name).id));
} catch (const UnsupportedError&) {
  return {};
}

Value find_namespace(SystemExecution& /*execution*/, Arguments arguments) {
  const auto* found = std::ranges::find(kNamespaces, parse_qualified_name(arguments[0].get_bytes()).name,
                                        &SystemNamespace::name);
  return found == kNamespaces.end() ? Value() : Value::make_integer(found->oid);
}

// The input of regclass and the like is a number or a name.
template <auto kFindOid, const std::string_view& kErrorCode>
Value parse_object_name(SystemExecution& execution, Arguments arguments) {
  const std::string text = abbreviate_text(arguments[0].get_bytes());
  if (uint32_t oid = 0; absl::SimpleAtoi(text, &oid)) return Value::make_integer(oid);
  const Value oid = kFindOid(execution, arguments);
  if (oid.is_null()) throw_error(kErrorCode, "\"{}\" does not exist in the system catalog", text);
  return oid;
}

Value parse_function_name(SystemExecution& execution, Arguments arguments) {
  return execution.arena.copy_bytes(parse_qualified_name(arguments[0].get_bytes()).name);
}

Value format_unknown_oid(SystemExecution& execution, int64_t oid) {
  return execution.arena.copy_bytes(oid == 0 ? "-" : std::to_string(oid));
}

Value format_class(SystemExecution& execution, Arguments arguments) {
  const int64_t oid = arguments[0].get_integer();
  const std::span<const SystemRelation> relations = get_pg_catalog_relations();
  if (oid >= kFirstCatalogRelationOid && oid < kFirstCatalogRelationOid + std::ssize(relations))
    return Value::make_bytes(relations[oid - kFirstCatalogRelationOid].name);
  const auto [table, index, constraint] = execution.schema.find_object(oid);
  if (table == nullptr || constraint != nullptr) return format_unknown_oid(execution, oid);
  return execution.arena.copy_bytes(format_identifier(index != nullptr ? index->name : table->name));
}

std::optional<TypeId> find_type_by_oid(int64_t oid) {
  static const std::vector<TypeId> types = list_system_types();
  const auto found = std::ranges::find(types, oid, get_type_oid);
  return found == types.end() ? std::nullopt : std::optional(*found);
}

Value format_type_oid(SystemExecution& execution, Arguments arguments) {
  const std::optional<TypeId> type = find_type_by_oid(arguments[0].get_integer());
  if (!type) return format_unknown_oid(execution, arguments[0].get_integer());
  if (arguments.size() == 1) return Value::make_bytes(get_type_name(*type));
  return execution.arena.copy_bytes(format_type({*type, static_cast<int32_t>(arguments[1].get_integer())}));
}

Value format_namespace(SystemExecution& execution, Arguments arguments) {
  const auto* found = std::ranges::find(kNamespaces, arguments[0].get_integer(), &SystemNamespace::oid);
  return found == kNamespaces.end() ? format_unknown_oid(execution, arguments[0].get_integer())
                                    : Value::make_bytes(found->name);
}

Value get_index_definition(SystemExecution& execution, Arguments arguments) {
  const auto [table, index, constraint] = execution.schema.find_object(arguments[0].get_integer());
  if (index == nullptr) return {};
  const int64_t position = arguments.size() > 1 ? arguments[1].get_integer() : 0;
  if (position == 0)
    return execution.arena.copy_bytes(
        format_index(*table, *index, arguments.size() > 2 && arguments[2].is_true()));
  if (position < 0 || position > std::ssize(index->columns)) return Value::make_bytes("");
  return execution.arena.copy_bytes(
      format_identifier(table->columns[index->columns[position - 1].column_index].name));
}

Value get_constraint_definition(SystemExecution& execution, Arguments arguments) {
  const auto [table, index, constraint] = execution.schema.find_object(arguments[0].get_integer());
  if (constraint == nullptr) return {};
  return execution.arena.copy_bytes(
      format_constraint(*table, *constraint, arguments.size() > 1 && arguments[1].is_true()));
}

Value get_role_name(SystemExecution& execution, Arguments arguments) {
  const int64_t oid = arguments[0].get_integer();
  return execution.arena.copy_bytes(oid == kOwnerOid ? execution.get_session().get_user_name()
                                                     : fmt::format("unknown (OID={})", oid));
}

template <SessionSignal kSignal>
Value signal_session(SystemExecution& execution, Arguments arguments) {
  return Value::make_boolean(
      execution.get_session().signal_session(static_cast<int32_t>(arguments[0].get_integer()), kSignal));
}

Value get_encoding_name(SystemExecution& /*execution*/, Arguments arguments) {
  return Value::make_bytes(arguments[0].get_integer() == kUtf8Encoding ? "UTF8" : "");
}

Value list_current_schemas(SystemExecution& execution, Arguments arguments) {
  const std::array names{Value::make_bytes(kCatalogNamespace.name), Value::make_bytes(kPublicNamespace.name)};
  return make_array(kText, std::span(names).subspan(arguments[0].is_true() ? 0 : 1), execution.arena);
}

Value quote_name(SystemExecution& execution, Arguments arguments) {
  return execution.arena.copy_bytes(format_identifier(arguments[0].get_bytes()));
}

Value format_size(SystemExecution& execution, Arguments arguments) {
  constexpr int64_t kLimit = 10 * kKibibyte;
  constexpr std::array kUnits{"bytes", "kB", "MB", "GB", "TB", "PB"};
  const __int128_t size = arguments[0].get_integer();
  for (size_t index = 0;; ++index) {
    const int64_t unit_size = int64_t{1} << (10 * index);
    const auto count = static_cast<int64_t>((size + (size < 0 ? -unit_size : unit_size) / 2) / unit_size);
    if ((count > -kLimit && count < kLimit) || index + 1 == kUnits.size())
      return execution.arena.copy_bytes(fmt::format("{} {}", count, kUnits.at(index)));
  }
}

Value trim_text(SystemExecution& /*execution*/, Arguments arguments) {
  std::string_view text = arguments[0].get_bytes();
  const std::string_view characters = arguments.size() > 1 ? arguments[1].get_bytes() : " ";
  check_search_size(text, characters);
  if (count_characters(characters) != characters.size())
    throw_unsupported("trimming non-ASCII characters in a system catalog query");
  text = text.substr(0, text.find_last_not_of(characters) + 1);
  return Value::make_bytes(text.substr(std::min(text.find_first_not_of(characters), text.size())));
}

Value replace_text(SystemExecution& execution, Arguments arguments) {
  const std::string text(arguments[0].get_bytes());
  const std::string pattern(arguments[1].get_bytes());
  const std::string replacement(arguments[2].get_bytes());
  check_search_size(text, replacement);
  return execution.arena.copy_bytes(absl::StrReplaceAll(text, {{pattern, replacement}}));
}

// std::regex recurses without a limit for bounded repetitions and lookaheads, and its escapes of letters
// differ from PostgreSQL's, except for the character classes.
void check_regular_expression(std::string_view pattern) {
  for (; !pattern.empty(); pattern.remove_prefix(pattern.size() > 1 && pattern[0] == '\\' ? 2 : 1)) {
    const bool is_other_escape = pattern.size() > 1 && pattern[0] == '\\' &&
                                 absl::ascii_isalnum(pattern[1]) && pattern.find_first_of("dswDSW") != 1;
    if (is_other_escape || pattern[0] == '{' || (pattern.starts_with("(?") && !pattern.starts_with("(?:")))
      throw_unsupported(fmt::format("\"{}\" in a regular expression of a system catalog query",
                                    get_character_prefix(pattern, 2)));
  }
}

std::wstring decode_characters(std::string_view text) {
  std::wstring characters;
  for (const char character : text) {
    const auto byte = static_cast<uint8_t>(character);
    const int prefix_size = std::countl_one(byte);
    if (prefix_size != 1 || characters.empty()) characters.push_back(0);
    characters.back() = characters.back() << 6 | (byte & 0x7F >> prefix_size);
  }
  return characters;
}

template <bool kIgnoresCase>
Value match_regular_expression(SystemExecution& execution, Arguments arguments) try {
  const std::string_view text = arguments[0].get_bytes();
  const std::string_view pattern = arguments[1].get_bytes();
  check_search_size(text, pattern);
  check_regular_expression(pattern);
  execution.context.add_cost((text.size() + 1) * (pattern.size() + 1) * WorkMeter::kRowCost);
  // The polynomial mode of libstdc++ does not backtrack.
  auto flags = std::regex::ECMAScript | std::regex::nosubs | std::regex_constants::__polynomial;
  if (kIgnoresCase) flags |= std::regex::icase;
  // The first compilation rejects unbalanced parentheses. regex_search would take quadratic time.
  std::wregex expression(decode_characters(pattern), flags);
  expression.assign(L"[^]*(?:" + decode_characters(pattern) + L")[^]*", flags);
  return Value::make_boolean(std::regex_match(decode_characters(text), expression));
} catch (const std::regex_error& error) {
  throw_error(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", error.what());
}

Value compute_bitwise_and(SystemExecution& /*execution*/, Arguments arguments) {
  return Value::make_integer(arguments[0].get_integer() & arguments[1].get_integer());
}

Value join_elements(SystemExecution& execution, Arguments arguments) {
  Bytes text;
  ByteSpan separator;
  for (const Value element : list_elements(kText, arguments[0])) {
    if (element.is_null()) continue;
    check_value_size(
        text.append(std::exchange(separator, arguments[1].get_bytes())).append(element.get_bytes()).size());
  }
  return execution.arena.copy_bytes(text);
}

// An empty array has no dimension.
Value count_elements(SystemExecution& /*execution*/, Arguments arguments) {
  const int64_t count = std::ssize(list_elements(kText, arguments[0]));
  return arguments.size() > 1 && (count == 0 || arguments[1].get_integer() != 1) ? Value()
                                                                                 : Value::make_integer(count);
}

Value generate_series(SystemExecution& execution, Arguments arguments) {
  Bytes array;
  for (int64_t number = arguments[0].get_integer(); number <= arguments[1].get_integer(); ++number) {
    execution.context.add_cost(WorkMeter::kOperandCost);
    append_encoded_value(kInteger, Value::make_integer(number), array);
    check_value_size(array.size());
  }
  return execution.arena.copy_bytes(array);
}

Value number_elements(SystemExecution& execution, Arguments arguments) {
  int64_t number = 0;
  return convert_elements(kInteger, kBigint, arguments[0], execution.arena, [&number](Value element) {
    return Value::make_integer(element.get_integer() << 32 | ++number);
  });
}

constexpr TypeId kTextArray = get_array_type(kText);

// A set-returning function is listed with the array of its results.
constexpr auto kFunctions = std::to_array<SystemFunction>({
    {"&", compute_bitwise_and, kInteger, {kInteger, kInteger}},
    {"~", match_regular_expression<false>, kBoolean, {kText, kText}},
    {"~*", match_regular_expression<true>, kBoolean, {kText, kText}},
    {"_pg_expandarray", number_elements, get_array_type(kIndexedElement), {get_array_type(kInteger)}},
    {"array_length", count_elements, kInteger, {kTextArray, kInteger}},
    {"array_to_string", join_elements, kText, {kTextArray, kText}},
    {"btrim", trim_text, kText, {kText, kText}, 1},
    {"cardinality", count_elements, kInteger, {kTextArray}},
    {"col_description", return_null, kText, {kOid, kInteger}},
    {"current_schemas", list_current_schemas, get_array_type(kName), {kBoolean}},
    {"format_type", format_type_oid, kText, {kOid, kInteger}},
    {"generate_series", generate_series, get_array_type(kInteger), {kInteger, kInteger}},
    {"obj_description", return_null, kText, {kOid, kText}, 1},
    {"pg_cancel_backend", signal_session<SessionSignal::kCancel>, kBoolean, {kInteger}},
    {"pg_collation_is_visible", return_true, kBoolean, {kOid}},
    {"pg_encoding_to_char", get_encoding_name, kName, {kInteger}},
    {"pg_get_constraintdef", get_constraint_definition, kText, {kOid, kBoolean}, 1, true},
    {"pg_get_expr", return_first_argument, kText, {kText, kOid, kBoolean}, 1},
    {"pg_get_indexdef", get_index_definition, kText, {kOid, kInteger, kBoolean}, 2, true},
    {"pg_get_partkeydef", return_null, kText, {kOid}},
    {"pg_get_serial_sequence", return_null, kText, {kText, kText}},
    {"pg_get_statisticsobjdef_columns", return_null, kText, {kOid}},
    {"pg_get_userbyid", get_role_name, kName, {kOid}},
    {"pg_get_viewdef", return_null, kText, {kOid, kBoolean}, 1},
    {"pg_partition_ancestors", return_null, get_array_type(kRegclass), {kRegclass}},
    {"pg_relation_is_publishable", return_true, kBoolean, {kRegclass}},
    {"pg_size_pretty", format_size, kText, {kBigint}},
    {"pg_table_is_visible", return_true, kBoolean, {kOid}},
    {"pg_table_size", return_null, kBigint, {kRegclass}},
    {"pg_terminate_backend", signal_session<SessionSignal::kTerminate>, kBoolean, {kInteger}},
    {"pg_type_is_visible", return_true, kBoolean, {kOid}},
    {"quote_ident", quote_name, kText, {kText}},
    {"regclassin", parse_object_name<find_class, sqlstate::kUndefinedTable>, kRegclass, {kText}, 0, true},
    {"regclassout", format_class, kText, {kOid}, 0, true},
    {"regnamespacein",
     parse_object_name<find_namespace, sqlstate::kInvalidSchemaName>,
     kRegnamespace,
     {kText}},
    {"regnamespaceout", format_namespace, kText, {kOid}},
    {"regprocin", parse_function_name, kRegproc, {kText}},
    {"regtypein", parse_object_name<find_type, sqlstate::kUndefinedObject>, kRegtype, {kText}},
    {"regtypeout", format_type_oid, kText, {kOid}},
    {"replace", replace_text, kText, {kText, kText, kText}},
    {"shobj_description", return_null, kText, {kOid, kText}},
    {"to_regclass", find_class, kRegclass, {kText}, 0, true},
    {"to_regnamespace", find_namespace, kRegnamespace, {kText}},
    {"to_regtype", find_type, kRegtype, {kText}},
});

}  // namespace

const SystemFunction* find_system_function(std::string_view name, size_t argument_count) {
  const auto* function = std::ranges::find(kFunctions, name, &SystemFunction::name);
  if (function == kFunctions.end()) return nullptr;
  const size_t parameter_count =
      std::ranges::find(function->parameters, kUnspecified) - function->parameters.begin();
  const bool is_match = argument_count <= parameter_count &&
                        argument_count + function->optional_parameter_count >= parameter_count;
  return is_match ? function : nullptr;
}

}  // namespace redoguard::sql
