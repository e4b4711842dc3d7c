#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "query/sql/planner/planner.h"

namespace redoguard::sql {
namespace {

class CopyOptionReader {
 public:
  CopyOptionReader(const Planner& planner, NodeList nodes) : planner_(planner) {
    for (const Node* node : nodes) {
      if (!arguments_.emplace(node->def_elem->defname, node->def_elem->arg).second) {
        throw_error(sqlstate::kSyntaxError, "conflicting or redundant option \"{}\"",
                    node->def_elem->defname);
      }
    }
  }

  CopyOptions read_options() {
    const bool is_from = planner_.plan.kind == StatementKind::kCopyFrom;
    const std::string format = take_text("format").value_or("text");
    options_.is_binary = format == "binary";
    if (options_.is_binary && (arguments_.contains("delimiter") || arguments_.contains("null")))
      throw_error(sqlstate::kSyntaxError, "cannot specify DELIMITER or NULL in BINARY mode");
    if (format != "text" && format != "csv" && !options_.is_binary)
      throw_error(sqlstate::kInvalidParameterValue, "COPY format \"{}\" not recognized", format);
    if (format == "csv") options_ = {.is_csv = true, .delimiter = ',', .null_text = ""};
    const std::string encoding = absl::AsciiStrToLower(take_text("encoding").value_or("utf8"));
    if (encoding != "utf8" && encoding != "utf-8")
      throw_unsupported(fmt::format("COPY ENCODING '{}'", encoding));
    take_switch("freeze");
    options_.header = take_switch("header");
    if (options_.header != CopyHeader::kNone && options_.is_binary)
      throw_unsupported("HEADER in BINARY mode");
    if (options_.header == CopyHeader::kMatch && !is_from) throw_unsupported("HEADER MATCH in COPY TO");
    options_.delimiter = take_character("delimiter", options_.delimiter, true);
    options_.null_text = take_text("null").value_or(options_.null_text);
    options_.quote = take_character("quote", options_.quote, options_.is_csv);
    options_.escape = take_character("escape", options_.quote, options_.is_csv);
    options_.force_quote = take_columns("force_quote", options_.is_csv && !is_from);
    options_.force_not_null = take_columns("force_not_null", options_.is_csv && is_from);
    options_.force_null = take_columns("force_null", options_.is_csv && is_from);
    if (!arguments_.empty())
      throw_error(sqlstate::kSyntaxError, "option \"{}\" not recognized", arguments_.begin()->first);
    check_combination();
    return options_;
  }

 private:
  std::optional<std::string> take_text(std::string_view name) {
    const auto argument = arguments_.extract(name);
    if (argument.empty()) return std::nullopt;
    if (argument.mapped() == nullptr) throw_error(sqlstate::kSyntaxError, "{} requires a parameter", name);
    return get_option_text(*argument.mapped());
  }

  CopyHeader take_switch(std::string_view name) {
    const auto argument = arguments_.extract(name);
    if (argument.empty()) return CopyHeader::kNone;
    const std::string text =
        argument.mapped() == nullptr ? "on" : absl::AsciiStrToLower(get_option_text(*argument.mapped()));
    if (text == "on" || text == "true" || text == "1") return CopyHeader::kPresent;
    if (text == "off" || text == "false" || text == "0") return CopyHeader::kNone;
    if (text == "match" && name == "header") return CopyHeader::kMatch;
    throw_error(sqlstate::kSyntaxError, "{} requires a Boolean value, not \"{}\"", name, text);
  }

  void check_availability(std::string_view name, bool is_available) const {
    if (!is_available && arguments_.contains(name))
      throw_unsupported(fmt::format("COPY option {} with this format and direction", name));
  }

  char take_character(std::string_view name, char default_character, bool is_available) {
    check_availability(name, is_available);
    const std::string text = take_text(name).value_or(std::string(1, default_character));
    if (text.size() != 1)
      throw_error(sqlstate::kFeatureNotSupported, "COPY {} must be a single one-byte character", name);
    return text[0];
  }

  std::vector<bool> take_columns(std::string_view name, bool is_available) {
    check_availability(name, is_available);
    const std::vector<ResultColumn>& columns = planner_.plan.columns;
    const auto argument = arguments_.extract(name);
    const Node* node = argument.empty() ? nullptr : argument.mapped();
    const bool is_star =
        node != nullptr && node->node_case == PG_QUERY__NODE__NODE_A_STAR && name == "force_quote";
    std::vector<bool> is_listed(columns.size(), is_star);
    if (argument.empty() || is_star) return is_listed;
    if (node == nullptr || node->node_case != PG_QUERY__NODE__NODE_LIST) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "argument to option \"{}\" must be a list of column names", name);
    }
    for (const std::string& column_name : get_strings({node->list->items, node->list->n_items})) {
      const auto column = std::ranges::find(columns, column_name, &ResultColumn::name);
      if (column == columns.end()) {
        const bool exists =
            !planner_.body.tables.empty() && planner_.body.tables[0].table->find_column(column_name);
        throw_error(exists ? sqlstate::kInvalidColumnReference : sqlstate::kUndefinedColumn,
                    "{} column \"{}\" not referenced by COPY", name, column_name);
      }
      is_listed[column - columns.begin()] = true;
    }
    return is_listed;
  }

  void check_combination() const {
    const char delimiter = options_.delimiter;
    const std::string& null_text = options_.null_text;
    if (delimiter == '\r' || delimiter == '\n' || null_text.find_first_of("\r\n") != std::string::npos) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "COPY delimiter and null representation cannot use newline or carriage return");
    }
    const bool is_escape_character = delimiter == '\\' || delimiter == '.' ||
                                     absl::ascii_islower(delimiter) || absl::ascii_isdigit(delimiter);
    if (options_.is_csv ? delimiter == options_.quote : is_escape_character) {
      throw_error(sqlstate::kInvalidParameterValue, "COPY delimiter cannot be \"{}\"", delimiter);
    }
    if (std::ranges::count(null_text, delimiter) > 0 ||
        (options_.is_csv && std::ranges::count(null_text, options_.quote) > 0)) {
      throw_unsupported("a COPY delimiter or quote in the NULL specification");
    }
  }

  const Planner& planner_;
  std::map<std::string_view, const Node*> arguments_;
  CopyOptions options_;
};

}  // namespace

void plan_copy(Planner& planner, const PgQuery__CopyStmt& node) {
  require_only_fields(node.base, {"relation", "query", "attlist", "is_from", "options"});
  if (node.query != nullptr) {
    if (node.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
      throw_unsupported("COPY of a statement that writes");
    if (has_locking_clause(*node.query)) throw_unsupported("FOR UPDATE in COPY");
    plan_select(planner, *node.query->select_stmt);
  } else {
    Source source;
    if (node.is_from != 0) {
      planner.open_write_target(*node.relation, source);
    } else if (!planner.open_relation(get_relation_name(*node.relation), source)) {
      throw_error(sqlstate::kWrongObjectType, "cannot copy from view \"{}\"", node.relation->relname);
    }
    const Table& table = *source.table;
    if (node.is_from == 0 && table.partition_key)
      throw_error(sqlstate::kWrongObjectType, "cannot copy from partitioned table \"{}\"",
                  node.relation->relname);
    std::vector<size_t> columns = table.get_column_indexes(get_strings({node.attlist, node.n_attlist}));
    if (columns.empty()) {
      columns.resize(table.columns.size());
      std::iota(columns.begin(), columns.end(), 0);
    }
    for (const size_t index : table.generated_columns) {
      if (std::erase(columns, index) > 0 && node.n_attlist > 0)
        throw_error(sqlstate::kInvalidColumnReference, "column \"{}\" is a generated column",
                    table.columns[index].name);
    }
    if (node.is_from != 0) {
      plan_row_load(planner, source, std::move(columns));
    } else {
      plan_table_scan(planner, std::move(source), columns);
    }
  }
  if (!planner.plan.parameter_types.empty())
    throw_error(sqlstate::kUndefinedParameter, "COPY has no parameters");
  planner.body.copy = CopyOptionReader(planner, {node.options, node.n_options}).read_options();
}

}  // namespace redoguard::sql
