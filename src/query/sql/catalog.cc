#include "query/sql/catalog.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/base/serialization.h"
#include "query/sql/binder.h"
#include "query/sql/column_codec.h"
#include "query/sql/datetime.h"

namespace redoguard::sql {
namespace {

// fillfactor is accepted and has no effect.
void check_storage_parameter(const PgQuery__DefElem& option) {
  require_only_fields(option.base, {"defname", "arg"});
  if (std::string_view(option.defname) != "fillfactor")
    throw_unsupported(fmt::format("the storage parameter {}", option.defname));
  const std::string text = option.arg == nullptr ? "" : get_option_text(*option.arg);
  if (int percentage = 0; !absl::SimpleAtoi(text, &percentage) || percentage < 10 || percentage > 100) {
    throw_error(sqlstate::kInvalidParameterValue, "fillfactor=\"{}\" must be between 10 and 100", text);
  }
}

// Interprets the statements of one TableRecord.
class TableBuilder {
 public:
  // `creation_context` is nullptr for a table that exists.
  TableBuilder(const TableRecord& record, const ExecutionContext* creation_context)
      : creation_context_(creation_context),
        time_zone_name_(record.time_zone_name),
        timestamp_literals_(record.timestamp_literals) {
    table_.tree = record.tree;
  }

  std::vector<TableRecord::TimestampLiteral> take_timestamp_literals() {
    return std::move(timestamp_literals_);
  }

  void apply_statement(const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_CREATE_STMT) {
      apply_create(*node.create_stmt);
    } else if (node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT) {
      apply_alter(*node.alter_table_stmt);
    } else {
      throw_error(sqlstate::kDataCorrupted, "the catalog contains {}", describe_node(node));
    }
  }

  Table take_table() {
    table_.memory_size += table_.columns.size() * sizeof(Column);
    table_.can_have_large_values = std::ranges::any_of(table_.columns, [](const Column& column) {
      return column.is_in_value && can_be_large(column.type.id);
    });
    return std::move(table_);
  }

 private:
  struct PendingConstraint {
    const PgQuery__Constraint* node;
    std::optional<size_t> column_index;
  };

  void apply_create(const PgQuery__CreateStmt& node) {
    require_only_fields(node.base, {"relation", "table_elts", "options", "if_not_exists"});
    table_.name = get_table_name(*node.relation);
    for (const Node* option : NodeList(node.options, node.n_options))
      check_storage_parameter(*option->def_elem);
    std::vector<PendingConstraint> constraints;
    for (const Node* element : NodeList(node.table_elts, node.n_table_elts)) {
      if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF) {
        add_column(*element->column_def, constraints);
      } else if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
        constraints.push_back({element->constraint, std::nullopt});
      } else {
        throw_unsupported(describe_node(*element));
      }
    }
    if (table_.columns.empty()) throw_unsupported("a table without columns");
    for (const PendingConstraint& constraint : constraints)
      add_constraint(*constraint.node, constraint.column_index);
    std::ranges::sort(table_.checks, {}, &CheckConstraint::name);
  }

  void apply_alter(const PgQuery__AlterTableStmt& node) {
    for (const Node* command : NodeList(node.cmds, node.n_cmds)) {
      const PgQuery__AlterTableCmd& change = *command->alter_table_cmd;
      if (change.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint ||
          change.def->constraint->contype != PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
        throw_unsupported("ALTER TABLE other than ADD PRIMARY KEY");
      }
      add_primary_key(*change.def->constraint, std::nullopt);
    }
  }

  void add_column(const PgQuery__ColumnDef& node, std::vector<PendingConstraint>& constraints) {
    require_only_fields(node.base, {"colname", "type_name", "is_local", "constraints"});
    if (table_.columns.size() == kMaxColumnCount)
      throw_error(sqlstate::kTooManyColumns, "tables can have at most {} columns", kMaxColumnCount);
    if (table_.find_column(node.colname) || is_system_column(node.colname)) {
      throw_error(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once or is a system column",
                  node.colname);
    }
    Column column{.name = node.colname, .type = resolve_type_name(*node.type_name)};
    size_t default_count = 0;
    bool is_nullable = false;
    for (const Node* constraint : NodeList(node.constraints, node.n_constraints)) {
      const PgQuery__ConstrType type = constraint->constraint->contype;
      default_count += type == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT ? 1 : 0;
      if (type == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
        column.is_not_null = true;
      } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
        is_nullable = true;
      } else {
        constraints.push_back({constraint->constraint, table_.columns.size()});
      }
    }
    if (default_count > 1 || (is_nullable && column.is_not_null)) {
      throw_error(sqlstate::kSyntaxError, R"(conflicting {} declarations for column "{}" of table "{}")",
                  default_count > 1 ? "DEFAULT" : "NULL/NOT NULL", column.name, table_.name);
    }
    table_.columns.push_back(std::move(column));
  }

  void add_constraint(const PgQuery__Constraint& node, std::optional<size_t> column_index) {
    switch (node.contype) {
      case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
        return add_primary_key(node, column_index);
      case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
        return add_check(node);
      case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
        return add_default(node, table_.columns[*column_index]);
      default:
        throw_unsupported(
            fmt::format("the constraint type {}",
                        describe_enum_value(pg_query__constr_type__descriptor, node.contype, "CONSTR_")));
    }
  }

  void add_primary_key(const PgQuery__Constraint& node, std::optional<size_t> column_index) {
    require_only_fields(node.base, {"contype", "conname", "keys"});
    if (!table_.key_columns.empty()) {
      throw_error(sqlstate::kInvalidTableDefinition, "multiple primary keys for table \"{}\" are not allowed",
                  table_.name);
    }
    table_.key_columns = column_index ? std::vector{*column_index}
                                      : table_.get_column_indexes(get_strings({node.keys, node.n_keys}));
    if (table_.key_columns.size() > kMaxKeyColumnCount) {
      throw_error(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index",
                  kMaxKeyColumnCount);
    }
    table_.key_name = reserve_constraint_name(node.conname, table_.name + "_pkey");
    for (const size_t index : table_.key_columns) {
      Column& column = table_.columns[index];
      column.is_not_null = true;
      column.is_in_value = column.type.id == TypeId::kNumeric || column.type == Type{TypeId::kChar};
    }
  }

  void add_check(const PgQuery__Constraint& node) {
    require_only_fields(node.base, {"contype", "conname", "raw_expr", "initially_valid"});
    Binder binder = make_binder();
    Expression condition = finish_expression(binder, binder.bind_condition(*node.raw_expr, "CHECK"));
    std::vector<bool> is_used(table_.columns.size());
    mark_used_columns(condition, is_used);
    std::string name = table_.name;
    if (std::count(is_used.begin(), is_used.end(), true) == 1) {
      name += "_" + table_.columns[std::find(is_used.begin(), is_used.end(), true) - is_used.begin()].name;
    }
    table_.checks.push_back({reserve_constraint_name(node.conname, name + "_check"), std::move(condition)});
  }

  void add_default(const PgQuery__Constraint& node, Column& column) {
    Binder binder = make_binder();
    Expression value = binder.bind_expression(*node.raw_expr, "DEFAULT");
    if (!value.is_invariant) throw_unsupported("a column reference in DEFAULT");
    column.default_value = finish_expression(binder, binder.coerce_for_assignment(std::move(value), column));
  }

  std::string reserve_constraint_name(const std::string& given_name, const std::string& default_name) {
    std::string name = given_name.empty() ? default_name : given_name;
    for (size_t suffix = 1; !constraint_names_.insert(name).second; ++suffix) {
      if (!given_name.empty())
        throw_error(sqlstate::kDuplicateObject, "constraint \"{}\" already exists", name);
      name = default_name + std::to_string(suffix);
    }
    return name;
  }

  [[nodiscard]] Binder make_binder() const {
    Binder binder({});
    binder.add_table(table_, table_.name);
    return binder;
  }

  Expression finish_expression(const Binder& binder, Expression expression) {
    if (binder.uses_session_functions()) throw_unsupported("a session function in a table definition");
    if (contains_kind(expression, ExpressionKind::kSlot))
      throw_error(sqlstate::kUndefinedParameter, "a table definition has no parameters");
    convert_literals(expression);
    table_.memory_size += measure_expression(expression);
    return expression;
  }

  // A literal keeps the meaning that it had in the time zone of CREATE TABLE.
  void convert_literals(Expression& expression) {
    for (Expression& argument : expression.arguments) convert_literals(argument);
    if (!is_literal_conversion(expression)) return;
    Arena arena;
    const ExecutionContext context = creation_context_ != nullptr ? *creation_context_ : ExecutionContext();
    const Evaluator evaluator{context, arena};
    const Value value =
        static_cast<TypeId>(expression.integer) == TypeId::kTimestampTz
            ? convert_timestamp_literal(evaluator.evaluate_expression(expression.arguments[0]).get_bytes())
            : evaluator.evaluate_expression(expression);
    expression = make_constant(expression.type, value);
  }

  Value convert_timestamp_literal(std::string_view text) {
    const auto found = std::ranges::find(timestamp_literals_, text, &TableRecord::TimestampLiteral::text);
    if (found != timestamp_literals_.end()) return Value::make_integer(found->value);
    const int64_t value =
        creation_context_ != nullptr
            ? parse_datetime(TypeId::kTimestampTz, text, creation_context_->time_zone,
                             creation_context_->session)
            : parse_datetime(TypeId::kTimestampTz, text, load_recorded_time_zone(), nullptr);
    timestamp_literals_.push_back({std::string(text), value});
    return Value::make_integer(value);
  }

  [[nodiscard]] TimeZone load_recorded_time_zone() const {
    if (const std::optional<NamedTimeZone> found = find_time_zone(time_zone_name_)) return found->zone;
    // Version 1 has Abseil's name for a fixed offset.
    if (absl::TimeZone rules; absl::LoadTimeZone(time_zone_name_, &rules)) return TimeZone(rules);
    throw_error(sqlstate::kInvalidParameterValue, "time zone \"{}\" is not installed", time_zone_name_);
  }

  const ExecutionContext* creation_context_;
  std::string time_zone_name_;
  std::vector<TableRecord::TimestampLiteral> timestamp_literals_;
  Table table_;
  absl::flat_hash_set<std::string> constraint_names_;
};

Table make_replication_view() {
  Table view{.name = std::string(kReplicationViewName), .is_replication_view = true};
  view.columns = {{"site", {TypeId::kText}},
                  {"role", {TypeId::kText}},
                  {"thread", {TypeId::kInteger}},
                  {"shipper", {TypeId::kInteger}},
                  {"durable_scn", {TypeId::kBigint}},
                  {"published_scn", {TypeId::kBigint}},
                  {"transport_lag_ms", {TypeId::kNumeric}},
                  {"apply_lag_ms", {TypeId::kNumeric}}};
  return view;
}

}  // namespace

TableRecord make_table_record(const std::string& statement, const ExecutionContext& context) {
  TableRecord record{.statements = {statement}};
  TableBuilder builder(record, &context);
  builder.apply_statement(ParseTree(statement).get_root());
  record.timestamp_literals = builder.take_timestamp_literals();
  return record;
}

TableRecord decode_table_record(ByteSpan value) {
  Bytes upgraded_value;
  if (value.starts_with(char{1})) {
    // Version 1 ends before `timestamp_literals`.
    upgraded_value = Bytes(value) + encode_value(TableRecord().timestamp_literals);
    upgraded_value.front() = TableRecord::kFormatVersion;
    value = upgraded_value;
  }
  Result<TableRecord> record = decode_value<TableRecord>(value);
  if (!record) throw_error(sqlstate::kDataCorrupted, "malformed catalog row: {}", record.error().message);
  if (record->format_version != TableRecord::kFormatVersion) {
    throw_error(sqlstate::kDataCorrupted, "unknown catalog format: format_version={} expected={}",
                record->format_version, TableRecord::kFormatVersion);
  }
  return std::move(*record);
}

std::optional<TableRecord> find_table_record(TreeStore& store, std::string_view name) {
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, name);
  if (!value) return std::nullopt;
  return decode_table_record(*value);
}

void store_table_record(TreeStore& store, std::string_view name, const TableRecord& record) {
  store.put_row(kCatalogTree, name, encode_value(record));
}

Table build_table(const TableRecord& record) {
  TableBuilder builder(record, nullptr);
  for (const std::string& statement : record.statements)
    builder.apply_statement(ParseTree(statement).get_root());
  return builder.take_table();
}

Table load_table(TreeStore& store, std::string_view name) {
  if (name == kReplicationViewName) return make_replication_view();
  const std::optional<TableRecord> record = find_table_record(store, name);
  if (!record) throw_undefined_table(name);
  return build_table(*record);
}

void throw_undefined_table(std::string_view name) {
  throw_error(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
}

}  // namespace redoguard::sql
