#pragma once

#include "commands/changes/definition_changes.h"
#include "commands/changes/protection_boundary.h"
#include "query/sql/table/row_decoder.h"

namespace redoguard {

struct TransactionHeader {
  Scn scn;
  Epoch epoch;
  StreamIndex stream = 0;
  WallTime time{};
  RecordState state = RecordState::kCommitted;
  bool are_changes_recycled = false;    // Its first parts are gone, so no change follows.
  std::string user_name;                // See find_user_name.
  std::vector<std::string> statements;  // See list_statements.
  nlohmann::ordered_json objects;       // See describe_object_changes.
};

// A changed row, or a created or dropped tree.
struct DecodedChange {
  const RowChange& encoded;
  std::optional<std::string> table_name;  // Empty without a definition.
  std::optional<std::string> index_name;
  std::optional<sql::DecodedRow> row;      // Empty for a tree, without a definition, or if it is malformed.
  std::optional<sql::DecodedRow> old_row;  // Has only the key if the table has one.
  const TreeChange* tree_change = nullptr;
};

// Receives the output of a ChangeDecoder, one change at a time, so that no transaction is held in decoded
// form.
class TransactionSink {
 public:
  virtual ~TransactionSink() = default;

  virtual void begin_transaction(const TransactionHeader& header) = 0;
  virtual void add_change(const DecodedChange& change) = 0;
  virtual void add_definition_change(const DefinitionChange& change) = 0;
  virtual void end_transaction() = 0;
  // False ends the reading, without an error.
  [[nodiscard]] virtual bool is_open() const = 0;
};

}  // namespace redoguard
