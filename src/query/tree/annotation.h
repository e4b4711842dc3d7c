#pragma once

// A record's annotation lists its row changes in execution order, for reconciliation. Apply ignores it.

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/redo/record.h"
#include "common/redo/value_reference.h"
#include "query/tree/tree_id.h"

namespace redoguard {

class NodeEditor;

// The numeric values are part of the redo format.
enum class RowOperation : uint8_t { kInsert = 1, kUpdate = 2, kDelete = 3, kCreateTree = 4, kDropTree = 5 };

struct RowChange {
  RowOperation operation = RowOperation::kInsert;
  uint64_t tree_stamp = 0;  // TreeId::stamp; 0 is the catalog.
  Bytes key;
  // The new value of an insert or update. It can be empty if the same transaction changes the row again.
  std::optional<Bytes> value;
  // Resolves a stored value that `value` contains. It gives nullopt or wrong bytes unless the record wrote
  // that value. It borrows the record.
  std::function<std::optional<Bytes>(ByteSpan stored_value)> read_overflow_value;
  // The value before an update or delete, if annotate_old_value logged it.
  std::optional<Bytes> old_value;
};

// A large value that the collector has copied, after which its old segment may be deleted.
struct RelocationEntry {
  ValuePosition old_position;
  ValuePosition new_position;
};

// A change of a catalog row that is not a table's, and so has no RowChange.
struct CatalogRowChange {
  Bytes key;
  std::optional<Bytes> old_value;
  std::optional<Bytes> value;
};

// Decodes the row changes of a record one at a time, in about 12 bytes of memory per inserted row.
class RowChangeReader {
 public:
  // The reader borrows `record`, which passed validate_records. `tree_stamp` selects the changes of one tree.
  [[nodiscard]] static Result<RowChangeReader> open_record(const Record& record,
                                                           std::optional<uint64_t> tree_stamp = {});
  // May be repeated, with the same result. A default-constructed reader has no changes.
  [[nodiscard]] Result<> visit_changes(absl::FunctionRef<void(RowChange)> visitor) const;

 private:
  struct State;

  std::shared_ptr<const State> state_;
};

// All changes of a RowChangeReader.
[[nodiscard]] Result<std::vector<RowChange>> decode_row_changes(const Record& record,
                                                                std::optional<uint64_t> tree_stamp = {});

// `record` passed validate_records. Ends at a malformed entry.
[[nodiscard]] std::vector<RelocationEntry> list_value_relocations(const Record& record);

// In execution order. `record` passed validate_records. Releases up to 0.7.0 logged none.
[[nodiscard]] Result<std::vector<CatalogRowChange>> decode_catalog_row_changes(const Record& record);

// The user whose transaction `record` commits. Empty for a record of the system, or of an earlier release.
[[nodiscard]] ByteSpan find_user_name(const Record& record);

// The texts of annotate_statement, in their order.
[[nodiscard]] std::vector<std::string> list_statements(const Record& record);

// For a statement that has changed the catalog. `text` has no zero byte.
void annotate_statement(const RunContext& run, std::string_view text);
void annotate_catalog_row_change(const RunContext& run, const CatalogRowChange& change);
// Does nothing for an empty `user_name`.
void annotate_user_name(const RunContext& run, ByteSpan user_name);
void annotate_value_relocation(const RunContext& run, const TreeId& tree, const RelocationEntry& relocation);
// `stored_value` is the value as the leaf holds it; empty for operations without one. An insert into a leaf
// that the record holds in full can omit it.
void annotate_row_change(const RunContext& run, RowOperation operation, const TreeId& tree, ByteSpan key = {},
                         ByteSpan stored_value = {});
// Logs the value that the next change, an update or delete in `tree`, replaces.
void annotate_old_value(const RunContext& run, const TreeId& tree, ByteSpan value);
// Annotates the insert that has just written the entry at `index`, without repeating a long value.
// `is_new_page` is the result of ChangeReporter::is_new_page for `leaf`.
void annotate_inserted_entry(const RunContext& run, const TreeId& tree, const NodeEditor& leaf, size_t index,
                             bool is_new_page);

}  // namespace redoguard
