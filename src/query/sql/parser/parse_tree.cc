#include "query/sql/parser/parse_tree.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <pg_query.h>

#include <algorithm>
#include <mutex>

#include "query/sql/parser/scanner.h"
#include "query/sql/types/bounded_cache.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/name.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/record_codec.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

// libpg_query reports no SQLSTATE.
[[noreturn]] void throw_parse_error(std::string_view message, std::string_view statement_text) {
  const std::string_view summary = message.substr(0, message.find(" at or near "));
  const auto mentions = [summary](std::string_view text) {
    return summary.find(text) != std::string_view::npos;
  };
  std::string_view code = sqlstate::kSyntaxError;
  if (mentions("invalid byte sequence")) code = sqlstate::kCharacterNotInRepertoire;
  // In U&'...' and U&"...", unlike E'...', that message has 42601.
  const bool has_unicode_prefix = statement_text.find("&'") != std::string_view::npos ||
                                  statement_text.find("&\"") != std::string_view::npos;
  if (summary == "invalid Unicode escape" && !has_unicode_prefix) code = sqlstate::kInvalidEscapeSequence;
  if (mentions("implemented") || mentions("supported")) code = sqlstate::kFeatureNotSupported;
  throw SqlError(code, abbreviate_text(message));
}

// Turns an identifier of the parse tree, such as "create_seq_stmt", into SQL keywords.
std::string describe_identifier(std::string_view identifier) {
  constexpr auto kDescriptions = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"sub_link", "a subquery"},

      {"join_expr", "JOIN"},

      {"op", "UNION, INTERSECT or EXCEPT"},
      {"over", "a window function"},
      {"agg_distinct", "DISTINCT in an aggregate"},
      {"agg_filter", "FILTER in an aggregate"},
      {"agg_order", "ORDER BY in an aggregate"},
      {"values_lists", "VALUES as a query"},
      {"a_indirection", "a subscript or field selection"},
      {"row_expr", "a row constructor"},
      {"multi_assign_ref", "assignment to a column list"},
      {"inh_relations", "INHERITS"},
      {"partspec", "PARTITION BY"},
      {"coll_clause", "COLLATE"},
      {"filename", "COPY with a server file or program"},
      {"is_program", "COPY with a server file or program"},
      {"chain", "AND CHAIN"},
      {"view_stmt", "CREATE VIEW"},
      {"create_trig_stmt", "CREATE TRIGGER"},
      {"create_event_trig_stmt", "CREATE EVENT TRIGGER"},
      {"define_stmt", "CREATE AGGREGATE, OPERATOR, COLLATION or a base type"},
      {"composite_type_stmt", "CREATE TYPE ... AS (...)"},
      {"create_range_stmt", "CREATE TYPE ... AS RANGE"},
      {"createdb_stmt", "CREATE DATABASE"},
      {"dropdb_stmt", "DROP DATABASE"},
      {"constraints_set_stmt", "SET CONSTRAINTS"},
      {"create_table_as_stmt", "CREATE TABLE AS or CREATE MATERIALIZED VIEW"},
      {"refresh_mat_view_stmt", "REFRESH MATERIALIZED VIEW"},
      {"alter_object_schema_stmt", "ALTER ... SET SCHEMA"},
      {"rule_stmt", "CREATE RULE"},
      {"create_stats_stmt", "CREATE STATISTICS"},
      {"create_table_space_stmt", "CREATE TABLESPACE"},
      {"create_fdw_stmt", "CREATE FOREIGN DATA WRAPPER"},
      {"create_op_class_stmt", "CREATE OPERATOR CLASS"},
      {"check_point_stmt", "CHECKPOINT"},
      {"sec_label_stmt", "SECURITY LABEL"},
      {"table_like_clause", "CREATE TABLE ... (LIKE ...)"},
      {"of_typename", "CREATE TABLE ... OF"},
      {"tablespacename", "TABLESPACE"},
      {"table_space", "TABLESPACE"},
      {"oncommit", "ON COMMIT"},
      {"is_no_inherit", "NO INHERIT"},
      {"fk_del_set_cols", "ON DELETE SET with a column list"},
      {"schema_elts", "CREATE SCHEMA with statements"},
      {"catalogname", "a name qualified with a database"},
      {"pct_type", "%TYPE"},
      {"MATVIEW", "MATERIALIZED VIEW"},
      {"TABCONSTRAINT", "CONSTRAINT"},
      {"DOMCONSTRAINT", "CONSTRAINT"},
  });
  for (const auto& [name, description] : kDescriptions) {
    if (name == identifier) return std::string(description);
  }
  return absl::AsciiStrToUpper(
      absl::StrReplaceAll(std::string(identifier), {{"_stmt", ""}, {"_clause", ""}, {"_", " "}}));
}

bool is_field_set(const ProtobufCMessage& message, const ProtobufCFieldDescriptor& field) {
  const char* base = reinterpret_cast<const char*>(&message);
  if (field.label == PROTOBUF_C_LABEL_REPEATED)
    return load_unaligned<size_t>(base + field.quantifier_offset) > 0;
  switch (field.type) {
    case PROTOBUF_C_TYPE_MESSAGE:
      return load_unaligned<const void*>(base + field.offset) != nullptr;
    case PROTOBUF_C_TYPE_STRING:
      return *load_unaligned<const char*>(base + field.offset) != '\0';
    case PROTOBUF_C_TYPE_ENUM:
      // The first value of PostgreSQL's enumeration, its default, has the number 1.
      return load_unaligned<int32_t>(base + field.offset) > 1;
    default:
      return load_unaligned<int32_t>(base + field.offset) != 0;
  }
}

// Whether PostgreSQL has a type of this name that RedoGuard lacks.
bool is_unsupported_type(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"aclitem",  "bit",       "box",  "cid",     "cidr",     "circle",  "cstring",  "inet",
       "jsonpath", "line",      "lseg", "macaddr", "macaddr8", "money",   "path",     "point",
       "polygon",  "refcursor", "tid",  "timetz",  "trigger",  "tsquery", "tsvector", "txid_snapshot",
       "unknown",  "varbit",    "void", "xid",     "xid8",     "xml"});
  return std::ranges::count(kNames, name) > 0 || name.ends_with("range") || name.starts_with("reg") ||
         name.starts_with("pg_") || name.starts_with('_');
}

int32_t resolve_type_modifier(TypeId type, NodeList nodes) {
  constexpr int32_t kMaxCharacterCount = 10'485'760;
  const std::string_view name = get_type_name(type);
  const bool is_timestamp =
      type == TypeId::kTimestamp || type == TypeId::kTimestampTz || type == TypeId::kTime;
  if (type != TypeId::kNumeric && type != TypeId::kVarchar && type != TypeId::kChar &&
      type != TypeId::kInterval && !is_timestamp) {
    throw_error(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"", name);
  }
  std::vector<int32_t> values;
  for (const Node* node : nodes) {
    const PgQuery__Integer* integer = find_integer_literal(*node);
    if (integer == nullptr) throw_unsupported("a type modifier that is not an integer literal");
    values.push_back(integer->ival);
  }
  if (type == TypeId::kInterval)
    return (values[0] & kAllIntervalFields) << 16 |
           (values.size() > 1 ? std::clamp(values[1], 0, 6) : kFullIntervalPrecision);
  const int32_t maximum = type == TypeId::kNumeric ? 1000 : is_timestamp ? INT32_MAX : kMaxCharacterCount;
  if (values.size() > (type == TypeId::kNumeric ? 2 : 1) || values[0] < (is_timestamp ? 0 : 1) ||
      values[0] > maximum) {
    throw_error(sqlstate::kInvalidParameterValue, "invalid modifier ({}) for type {}", fmt::join(values, ","),
                name);
  }
  if (is_timestamp) return std::min(values[0], 6);
  if (type != TypeId::kNumeric) return values[0] + kModifierOffset;
  values.resize(2);
  if (values[0] > kMaxNumericPrecision || values[1] < 0 || values[1] > values[0]) {
    throw_unsupported(fmt::format("numeric({},{}), which is outside 0 <= scale <= precision <= {},",
                                  values[0], values[1], kMaxNumericPrecision));
  }
  return (values[0] << 16 | values[1]) + kModifierOffset;
}

// libpg_query takes quadratic time for adjacent or nested comments. Spaces keep the offsets of all tokens.
// `result` is a copy of `text`.
void blank_block_comments(std::string_view text, std::span<const Token> tokens, std::string& result) {
  size_t gap_start = 0;
  const auto blank_gap = [&](size_t gap_end) {
    const size_t size = gap_end - gap_start;
    if (text.substr(gap_start, size).find("/*") != std::string_view::npos)
      result.replace(gap_start, size, size, ' ');
  };
  for (const Token& token : tokens) {
    const size_t offset = token.text.data() - text.data();
    blank_gap(offset);
    // An unterminated comment is the last token, and its start suffices for the syntax error.
    if (token.text.starts_with("/*")) return result.resize(offset + 2);
    gap_start = offset + token.text.size();
  }
  blank_gap(text.size());
}

bool has_row_type(ObjectResolver& objects, const QualifiedName& name) {
  const std::optional<CatalogObject> relation = objects.find_object(ObjectKind::kView, name);
  return relation && (relation->name.kind == ObjectKind::kTable || relation->name.kind == ObjectKind::kView);
}

}  // namespace

ParseTree::ParseTree(std::string_view text) {
  // A token takes about ten times its cost, so that an ordinary statement stays far below a run's work limit.
  constexpr size_t kSetupTokenCount = 8;
  // A view or a default is parsed while the expression that uses it is bound, so their depths add up.
  if (const WorkMeter* meter = WorkMeter::find_current()) meter->check_stack_depth();
  add_current_cost(text.size());
  std::string parser_input(text);
  // Unlike PostgreSQL, libpg_query does not continue a string across a line comment.
  const std::vector<Token> tokens = scan_tokens(text, [&](std::string_view separator) {
    parser_input.replace(separator.data() - text.data(), separator.size(), separator.size(), '\n');
  });
  token_cost = (kSetupTokenCount + tokens.size()) * WorkMeter::kUnitCost;
  add_current_cost(token_cost);
  check_nesting_depth(tokens);
  blank_block_comments(text, tokens, parser_input);
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(parser_input.c_str());
  const absl::Cleanup free_result = [&result] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr) throw_parse_error(result.error->message, text);
  ProtobufCAllocator allocator{[](void* owner, size_t size) {
                                 auto* tree = static_cast<ParseTree*>(owner);
                                 tree->memory_size += round_up(size + 1, alignof(std::max_align_t));
                                 return tree->memory_.allocate(size + 1);
                               },
                               [](void* /*owner*/, void* /*pointer*/) {}, this};
  const PgQuery__ParseResult* tree = pg_query__parse_result__unpack(
      &allocator, result.parse_tree.len, reinterpret_cast<const uint8_t*>(result.parse_tree.data));
  if (tree == nullptr || tree->n_stmts != 1)
    throw_error(sqlstate::kSyntaxError, "expected exactly one statement");
  root_ = tree->stmts[0]->stmt;
}

std::shared_ptr<const ParseTree> get_parse_tree(std::string_view text) {
  // A shorter statement parses in well under a millisecond.
  constexpr size_t kMinSharedTextSize = kKibibyte;
  static std::mutex mutex;
  static BoundedCache<ParseTree> shared_trees(32 * kMebibyte);
  return run_computation(
      [](std::string_view statement) {
        if (statement.size() < kMinSharedTextSize) return std::make_shared<const ParseTree>(statement);
        // The lookup hashes the text.
        add_current_cost(statement.size());
        std::unique_lock lock(mutex);
        std::shared_ptr<const ParseTree> tree = shared_trees.find_entry(statement, {});
        lock.unlock();
        if (tree != nullptr) {
          // The work of a run must not depend on what other threads, or earlier simulations, have parsed.
          add_current_cost(statement.size());
          add_current_cost(tree->token_cost);
          return tree;
        }
        tree = std::make_shared<const ParseTree>(statement);
        lock.lock();
        shared_trees.store_entry(statement, {}, tree);
        return tree;
      },
      text);
}

void require_only_fields(const ProtobufCMessage& message,
                         std::initializer_list<std::string_view> handled_fields) {
  for (const ProtobufCFieldDescriptor& field :
       std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    const std::string_view name = field.name;
    if (!is_field_set(message, field) || name == "location") continue;
    if (std::ranges::find(handled_fields, name) == handled_fields.end())
      throw_unsupported(describe_identifier(name));
  }
}

void visit_nodes(const ProtobufCMessage& message, absl::FunctionRef<void(const Node&)> visit_node) {
  std::span fields(message.descriptor->fields, message.descriptor->n_fields);
  if (message.descriptor == &pg_query__node__descriptor) {
    const auto& node = reinterpret_cast<const Node&>(message);
    if (node.node_case == PG_QUERY__NODE__NODE__NOT_SET) return;
    visit_node(node);
    fields = {protobuf_c_message_descriptor_get_field(message.descriptor, node.node_case), 1};
  }
  const char* base = reinterpret_cast<const char*>(&message);
  for (const ProtobufCFieldDescriptor& field : fields) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE || !is_field_set(message, field)) continue;
    if (field.label != PROTOBUF_C_LABEL_REPEATED) {
      visit_nodes(*static_cast<const ProtobufCMessage*>(load_unaligned<const void*>(base + field.offset)),
                  visit_node);
      continue;
    }
    for (const ProtobufCMessage* element :
         std::span(load_unaligned<const ProtobufCMessage* const*>(base + field.offset),
                   load_unaligned<size_t>(base + field.quantifier_offset))) {
      visit_nodes(*element, visit_node);
    }
  }
}

std::optional<size_t> find_advisory_lock_function(const PgQuery__FuncCall& call) {
  const auto* function = std::ranges::find(
      kAdvisoryLockFunctions, get_string(*call.funcname[call.n_funcname - 1]), &AdvisoryLockFunction::name);
  if (function == kAdvisoryLockFunctions.end()) return std::nullopt;
  return function - kAdvisoryLockFunctions.begin();
}

bool has_locking_clause(const Node& statement) {
  bool has_clause = false;
  visit_nodes(statement.base, [&has_clause](const Node& node) {
    has_clause |= node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT &&
                  node.select_stmt->n_locking_clause > 0 && node.select_stmt->n_from_clause > 0;
    has_clause |=
        node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && find_advisory_lock_function(*node.func_call);
  });
  return has_clause;
}

bool has_analyze_option(const PgQuery__ExplainStmt& node) {
  constexpr std::array<std::string_view, 7> kIgnoredOptions{"verbose", "costs",  "settings", "buffers",
                                                            "wal",     "timing", "summary"};
  bool analyzes = false;
  for (const Node* option : NodeList(node.options, node.n_options)) {
    const std::string_view name = option->def_elem->defname;
    const Node* argument = option->def_elem->arg;
    const std::string value = argument == nullptr ? "on" : absl::AsciiStrToLower(get_option_text(*argument));
    if (name == "analyze") {
      analyzes = value != "off" && value != "false" && value != "0";
    } else if (name == "format") {
      if (value != "text") throw_unsupported(fmt::format("EXPLAIN in the format {}", value));
    } else if (std::ranges::count(kIgnoredOptions, name) == 0) {
      throw_unsupported(fmt::format("the EXPLAIN option {}", name));
    }
  }
  return analyzes;
}

bool are_same_trees(const ProtobufCMessage& left, const ProtobufCMessage& right) {
  const char* left_base = reinterpret_cast<const char*>(&left);
  const char* right_base = reinterpret_cast<const char*>(&right);
  const auto is_same_value = [](ProtobufCType type, const char* left_value, const char* right_value) {
    if (type == PROTOBUF_C_TYPE_STRING)
      return std::strcmp(load_unaligned<const char*>(left_value), load_unaligned<const char*>(right_value)) ==
             0;
    if (type != PROTOBUF_C_TYPE_MESSAGE)
      return load_unaligned<int32_t>(left_value) == load_unaligned<int32_t>(right_value);
    const auto* left_message = static_cast<const ProtobufCMessage*>(load_unaligned<const void*>(left_value));
    const auto* right_message =
        static_cast<const ProtobufCMessage*>(load_unaligned<const void*>(right_value));
    return left_message == nullptr || right_message == nullptr
               ? left_message == right_message
               : are_same_trees(*left_message, *right_message);
  };
  add_current_cost(left.descriptor->n_fields);
  for (const ProtobufCFieldDescriptor& field :
       std::span(left.descriptor->fields, left.descriptor->n_fields)) {
    const char* left_value = left_base + field.offset;
    const char* right_value = right_base + field.offset;
    size_t count = std::string_view(field.name) == "location" ? 0 : 1;
    if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0) {
      const auto field_id = load_unaligned<uint32_t>(left_base + field.quantifier_offset);
      if (field_id != load_unaligned<uint32_t>(right_base + field.quantifier_offset)) return false;
      if (field_id != field.id) continue;
    } else if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      count = load_unaligned<size_t>(left_base + field.quantifier_offset);
      if (count != load_unaligned<size_t>(right_base + field.quantifier_offset)) return false;
      left_value = load_unaligned<const char*>(left_value);
      right_value = load_unaligned<const char*>(right_value);
    }
    for (size_t offset = 0; offset < count * sizeof(void*); offset += sizeof(void*)) {
      if (!is_same_value(field.type, left_value + offset, right_value + offset)) return false;
    }
  }
  return true;
}

std::string format_identifier(std::string_view name) {
  if (std::string quoted_name = quote_identifier(name); quoted_name != name) return quoted_name;
  const PgQueryScanResult result = pg_query_scan(std::string(name).c_str());
  const absl::Cleanup free_result = [&result] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) throw_parse_error(result.error->message, name);
  PgQuery__ScanResult* scan = pg_query__scan_result__unpack(
      nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  const absl::Cleanup free_scan = [scan] { pg_query__scan_result__free_unpacked(scan, nullptr); };
  return quote_identifier(name, scan->tokens[0]->keyword_kind > PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD);
}

std::string describe_node(const Node& node) {
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field(node.base.descriptor, node.node_case);
  return field == nullptr ? "an empty construct" : describe_identifier(field->name);
}

std::string describe_enum_value(const ProtobufCEnumDescriptor& descriptor, int value,
                                std::string_view prefix) {
  return describe_identifier(protobuf_c_enum_descriptor_get_value(&descriptor, value)->name + prefix.size());
}

std::string_view get_string(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_STRING) throw_unsupported(describe_node(node));
  return node.string->sval;
}

std::vector<std::string> get_strings(NodeList nodes) {
  std::vector<std::string> strings;
  for (const Node* node : nodes) strings.emplace_back(get_string(*node));
  return strings;
}

std::string_view get_builtin_name(NodeList names) {
  if (names.size() > 2 || (names.size() == 2 && get_string(*names[0]) != "pg_catalog")) {
    throw_unsupported(fmt::format("the qualified name {}", fmt::join(get_strings(names), ".")));
  }
  return get_string(*names.back());
}

QualifiedName get_qualified_name(NodeList names) {
  if (names.size() > 2) throw_unsupported("a name qualified with a database");
  return {std::string(names.size() == 2 ? get_string(*names[0]) : ""),
          std::string(get_string(*names.back()))};
}

void check_user_name(const QualifiedName& name) {
  if (name.schema.starts_with("pg_") || name.schema == "information_schema")
    throw_unsupported(fmt::format("the schema {}", name.schema));
  if (name.name.starts_with("pg_")) throw_unsupported(fmt::format("the pg_catalog name {}", name.name));
}

QualifiedName get_relation_name(const PgQuery__RangeVar& relation) {
  require_only_fields(relation.base, {"schemaname", "relname", "inh", "relpersistence", "alias"});
  // An unlogged table is an ordinary one.
  if (*relation.relpersistence == 't') throw_unsupported("a temporary table");
  QualifiedName name{relation.schemaname, relation.relname};
  check_user_name(name);
  return name;
}

QualifiedName parse_qualified_name(std::string_view text) {
  const std::vector<Token> tokens = scan_tokens(text);
  const auto read_identifier = [&](size_t index) {
    const bool is_well_formed = tokens.size() == 1 || (tokens.size() == 3 && tokens[1].is_symbol('.'));
    if (!is_well_formed || !tokens[index].is_identifier())
      throw_error(sqlstate::kInvalidName, "invalid name syntax: \"{}\"", abbreviate_text(text));
    return std::string(truncate_name(tokens[index].decode_identifier(), kMaxNameSize));
  };
  return {tokens.size() == 1 ? "" : read_identifier(0), read_identifier(tokens.size() - 1)};
}

std::string format_qualified_name(const QualifiedName& name) {
  return (name.schema.empty() ? "" : format_identifier(name.schema) + '.') + format_identifier(name.name);
}

void check_collation(NodeList names) {
  const std::string_view name = get_builtin_name(names);
  if (name != "C" && name != "POSIX" && name != "default" && name != "ucs_basic")
    throw_unsupported(fmt::format("the collation {}", name));
}

SortOrder get_sort_order(PgQuery__SortByDir direction, PgQuery__SortByNulls nulls) {
  const bool is_descending = direction == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  return {is_descending, nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                             ? is_descending
                             : nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST};
}

const PgQuery__Integer* find_integer_literal(const Node& node) {
  const bool is_integer = node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
                          node.a_const->val_case == PG_QUERY__A__CONST__VAL_IVAL;
  return is_integer ? node.a_const->ival : nullptr;
}

std::string get_option_text(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_INTEGER) return std::to_string(node.integer->ival);
  if (node.node_case == PG_QUERY__NODE__NODE_FLOAT) return node.float_->fval;
  if (node.node_case == PG_QUERY__NODE__NODE_BOOLEAN) return node.boolean->boolval != 0 ? "true" : "false";
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST) return std::string(get_string(node));
  if (const PgQuery__Integer* integer = find_integer_literal(node)) return std::to_string(integer->ival);
  if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_FVAL) return node.a_const->fval->fval;
  if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL) return node.a_const->sval->sval;
  throw_unsupported("an option value that is neither a string nor a number");
}

void require_base_type(TypeId type) {
  if (type != get_base_type(type)) throw_unsupported(fmt::format("the type {}", get_type_name(type)));
}

ResolvedType resolve_type_name(const PgQuery__TypeName& name, ObjectResolver* objects) {
  require_only_fields(name.base, {"names", "typmods", "typemod", "array_bounds"});
  const QualifiedName qualified = get_qualified_name({name.names, name.n_names});
  const bool may_be_builtin = qualified.schema.empty() || qualified.schema == "pg_catalog";
  ResolvedType resolved;
  if (const std::optional<TypeId> type =
          may_be_builtin ? find_type_by_internal_name(qualified.name) : std::nullopt) {
    resolved.type = {*type,
                     name.n_typmods == 0 ? -1 : resolve_type_modifier(*type, {name.typmods, name.n_typmods})};
  } else {
    if (objects != nullptr) resolved.user_type = objects->find_object(ObjectKind::kEnum, qualified);
    if (!resolved.user_type &&
        (objects == nullptr || (may_be_builtin && is_unsupported_type(qualified.name))))
      throw_unsupported(fmt::format("the type {}", qualified.name));
    if (!resolved.user_type && has_row_type(*objects, qualified))
      throw_unsupported(fmt::format("the row type {} in this position", qualified.name));
    if (!resolved.user_type)
      throw_error(sqlstate::kUndefinedObject, "type \"{}\" does not exist", qualified.name);
    if (name.n_typmods > 0)
      throw_error(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"", qualified.name);
    if (resolved.user_type->name.kind == ObjectKind::kEnum) {
      resolved.type = decode_record<EnumType>(resolved.user_type->definition).get_type();
    } else {
      if (name.n_array_bounds > 0) throw_unsupported("an array of a domain");
      const auto domain = decode_record<DomainDefinition>(resolved.user_type->definition);
      resolved.type = {get_column_type_by_oid(domain.base_type_oid), domain.base_type_modifier};
    }
  }
  if (name.n_array_bounds > 0) resolved.type.id = get_array_type(resolved.type.id);
  return resolved;
}

}  // namespace redoguard::sql
