#include "query/sql/executor/partition_scan.h"

#include <algorithm>
#include <set>

#include "query/sql/catalog/partition_store.h"
#include "query/sql/functions/functions.h"

namespace redoguard::sql {
namespace {

// A scan requests the roots of its next partitions in batches that grow, because it may stop at any row.
constexpr size_t kMaxPartitionBatchSize = 256;

struct PartitionScanState final : OperatorState {
  std::optional<TableScanNode> scan;  // A copy, which points to the current partition.
  Bytes row_key;
  std::set<std::string> scanned_names;  // For EXPLAIN ANALYZE.
};

const Index* find_partition_index(const Table& partition, const Index& parent_index) {
  const auto index = std::ranges::find(partition.indexes, parent_index.name, &Index::parent_index);
  return index == partition.indexes.end() ? nullptr : &*index;
}

// Visits the partitions for ascending or descending ranges of keys, each partition once.
class PartitionPruner {
 public:
  PartitionPruner(Execution& execution, const RowSource& source,
                  absl::FunctionRef<bool(const PartitionPointer&)> visit_partition)
      : execution_(execution),
        store_(execution.buffers.store),
        parent_(*source.table),
        parent_index_(source.index),
        cache_(*parent_.partition_cache),
        conditions_(*source.partition_conditions),
        visit_partition_(visit_partition) {}

  bool visit_partitions() {
    const size_t column_count = conditions_.key_columns.size();
    const bool has_whole_keys = conditions_.key_values.size() == column_count;
    // A NULL in an unrestricted column belongs to the default partition.
    needs_default_ = conditions_.is_null_key.any() ||
                     conditions_.key_values.size() + (conditions_.excludes_nulls ? 1 : 0) < column_count;
    if (conditions_.is_null_key.none() &&
        !visit_key_ranges(execution_, conditions_, [&](const KeyRange& keys) {
          return has_whole_keys ? visit_key(keys.lower) : visit_range(keys);
        }))
      return false;
    const PartitionPointer partition =
        needs_default_ ? cache_.find_default_partition(store_, parent_) : nullptr;
    return partition == nullptr || visit_partition_(partition);
  }

 private:
  bool visit_key(ByteSpan key) {
    const PartitionPointer partition = cache_.route_key(store_, parent_, key);
    if (partition == nullptr) return true;
    needs_default_ |= partition->partition->is_default;
    return partition->partition->is_default || visit_once(partition);
  }

  bool visit_range(const KeyRange& keys) {
    // `keys` is covered if each lower bound but the first equals an upper bound.
    std::optional<KeyRange> covered;
    const bool needs_more_rows = visit_partition_ranges(
        store_, parent_.partition_key->id, keys,
        conditions_.is_reverse ? ScanDirection::kReverse : ScanDirection::kForward,
        [&](const PartitionRange& range) {
          if (!covered) {
            covered = {range.lower, range.upper};
          } else if (conditions_.is_reverse) {
            needs_default_ |= std::exchange(covered->lower, range.lower) != range.upper;
          } else {
            needs_default_ |= std::exchange(covered->upper, range.upper) != range.lower;
          }
          const PartitionPointer partition = cache_.load_partition(store_, parent_, range.table_name);
          if (partition != nullptr) batch_.push_back(partition);
          return batch_.size() < batch_size_ || visit_batch();
        });
    needs_default_ |= !covered || covered->lower > keys.lower || !keys.upper || *covered->upper < *keys.upper;
    return needs_more_rows && visit_batch();
  }

  bool visit_batch() {
    if (batch_.size() > 1) {
      std::vector<PageId> roots;
      for (const PartitionPointer& partition : batch_) {
        const Index* index =
            parent_index_ != nullptr ? find_partition_index(*partition, *parent_index_) : nullptr;
        roots.push_back((index != nullptr ? index->tree : partition->tree).root);
      }
      store_.get_run().pages.prefetch_pages(roots);
    }
    batch_size_ = std::min(4 * batch_size_, kMaxPartitionBatchSize);
    return std::ranges::all_of(std::exchange(batch_, {}),
                               [this](const PartitionPointer& partition) { return visit_once(partition); });
  }

  bool visit_once(const PartitionPointer& partition) {
    const TreeId& tree = partition->tree;
    return std::exchange(last_tree_, tree) == tree || visit_partition_(partition);
  }

  Execution& execution_;
  TreeStore& store_;
  const Table& parent_;
  const Index* parent_index_;
  PartitionCache& cache_;
  const RowSource& conditions_;
  absl::FunctionRef<bool(const PartitionPointer&)> visit_partition_;
  std::vector<PartitionPointer> batch_;
  size_t batch_size_ = 1;
  TreeId last_tree_;
  bool needs_default_ = false;
};

// Whether EXPLAIN can evaluate the conditions without running the statement.
bool has_constant_conditions(const RowSource& conditions) {
  const auto is_constant = [](const Expression& value) {
    return !contains_kind(value, ExpressionKind::kColumn) && !contains_kind(value, ExpressionKind::kExternal);
  };
  return std::ranges::all_of(conditions.bounds, is_constant, &KeyBound::value) &&
         std::ranges::all_of(conditions.key_values, [&](const std::vector<Expression>& values) {
           return std::ranges::all_of(values, is_constant);
         });
}

}  // namespace

size_t open_partition(Execution& execution, size_t parent_index, const PartitionPointer& partition) {
  execution.buffers.used_partitions.insert(partition);
  execution.record_table_use(*partition);
  return execution.query != nullptr ? execution.query->add_partition(*partition, parent_index) : parent_index;
}

bool visit_scanned_partitions(Execution& execution, const RowSource& source,
                              absl::FunctionRef<bool(const PartitionPointer&)> visit_partition) {
  return PartitionPruner(execution, source, visit_partition).visit_partitions();
}

bool produce_partition_rows(const OperatorRun& run, const TableScanNode& scan) {
  Execution& execution = run.execution;
  const RowSource& planned = scan.source;
  if (planned.filter && !satisfies_invariant_conjuncts(execution, *planned.filter)) return true;
  auto& state = execution.query->get_state<PartitionScanState>(run.node.id);
  RowSource& source = (state.scan ? *state.scan : state.scan.emplace(scan)).source;
  const auto consume_row = [&] {
    if (scan.row_key_register) {
      Value& key = execution.buffers.row[*scan.row_key_register];
      key = Value::make_bytes(
          state.row_key.assign(get_object_bytes(source.table_index)).append(key.get_bytes()));
    }
    return run.consume_row();
  };
  return visit_scanned_partitions(execution, planned, [&](const PartitionPointer& partition) {
    source.table = partition.get();
    source.table_index = open_partition(execution, planned.table_index, partition);
    if (planned.index != nullptr) source.index = find_partition_index(*partition, *planned.index);
    if (planned.index != nullptr && source.index == nullptr) {
      if (execution.is_incomplete()) return true;
      throw_error(sqlstate::kDataCorrupted, R"(the partition "{}" lacks the index "{}")", partition->name,
                  planned.index->name);
    }
    // A primary key of the partition's own moves columns from the value to the key.
    const bool has_parent_key = partition->key_columns == planned.table->key_columns;
    source.reads_key = planned.reads_key || !has_parent_key;
    if (execution.body.explain_mode == ExplainMode::kAnalyze)
      state.scanned_names.insert(partition->get_local_name());
    return produce_table_rows(OperatorRun{execution, run.node, consume_row}, *state.scan);
  });
}

std::string describe_scanned_partitions(Execution& execution, const PlanNode& node) {
  const auto* scan = std::get_if<TableScanNode>(&node.operation);
  if (scan == nullptr || !scan->source.table->partition_key) return "";
  std::set<std::string>& names = execution.query->get_state<PartitionScanState>(node.id).scanned_names;
  if (execution.body.explain_mode != ExplainMode::kAnalyze) {
    if (!has_constant_conditions(*scan->source.partition_conditions)) return "Partitions: chosen at run time";
    visit_scanned_partitions(execution, scan->source, [&names](const PartitionPointer& partition) {
      names.insert(partition->get_local_name());
      return true;
    });
  }
  return names.empty() ? "Partitions: none" : fmt::format("Partitions: {}", fmt::join(names, ", "));
}

StoredRowKey split_partition_row_key(const Execution& execution, ByteSpan register_value) {
  const auto table_index = load_unaligned<size_t>(register_value.data());
  return {execution.query->get_table(table_index), table_index, register_value.substr(sizeof(table_index))};
}

}  // namespace redoguard::sql
