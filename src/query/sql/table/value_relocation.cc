#include "query/sql/table/value_relocation.h"

#include "common/base/mutation.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/row_codec.h"
#include "query/tree/annotation.h"

namespace redoguard::sql {
namespace {

Bytes replace_reference(const Table& table, ByteSpan old_value, const RelocatedValue& relocated) {
  std::vector<LargeValue> large_values;
  list_large_values(table, old_value, large_values);
  Bytes new_value;
  const char* copied_end = old_value.data();
  for (LargeValue& value : large_values) {
    if (value.location != ValueLocation::kStream) continue;
    if (value.get_reference() != relocated.reference &&
        !is_mutation_enabled(Mutation::kRelocateWithoutComparison))
      continue;
    new_value.append(copied_end, value.encoding.data());
    copied_end = value.encoding.data() + value.encoding.size();
    append_referenced_value(
        value, ValueLocation::kRequest,
        {{0, {relocated.request_offset}}, relocated.reference.size, relocated.reference.checksum}, new_value);
  }
  new_value.append(old_value.substr(copied_end - old_value.data()));
  return new_value;
}

}  // namespace

uint64_t relocate_values(const RunContext& run, std::string_view table_name, const TreeId& tree,
                         std::span<const RelocatedValue> values) {
  TreeStore store(run);
  if (values.empty() || !store.get_catalog_version_id()) return 0;
  const std::optional<TableRecord> record = find_table_record(store, table_name);
  if (!record || record->tree != tree) return 0;
  const Table table = build_table(*record);
  LargeValueStore large_values;
  large_values.attach_run(&run, tree);
  uint64_t row_count = 0;
  for (const RelocatedValue& relocated : values) {
    const std::optional<ByteSpan> old_value = store.find_value(tree, relocated.key);
    if (!old_value) continue;
    const Bytes new_value = replace_reference(table, *old_value, relocated);
    if (new_value == *old_value) continue;
    store.reencode_row(tree, relocated.key, large_values.replace_values(table, *old_value, new_value));
    // Earlier records of the retained redo still have the old reference.
    const auto& [stream, offset] = *run.request_values;
    annotate_value_relocation(
        run, tree, {relocated.reference.position, {stream, {offset.value + relocated.request_offset}}});
    ++row_count;
  }
  return row_count;
}

}  // namespace redoguard::sql
