#pragma once

// The JSON objects that dumps and exports share. docs/formats.md describes the fields.

#include <nlohmann/json.hpp>

#include "query/sql/catalog/table_definition.h"
#include "query/sql/table/row_decoder.h"

namespace redoguard {

[[nodiscard]] nlohmann::ordered_json describe_columns(const std::vector<sql::DecodedColumn>& columns);
// Throws SqlError for an unknown type.
[[nodiscard]] nlohmann::ordered_json describe_definition(const sql::TableDefinition& definition);
// On one line, with invalid UTF-8 replaced.
[[nodiscard]] std::string format_json(const nlohmann::ordered_json& object);

}  // namespace redoguard
