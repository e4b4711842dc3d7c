#pragma once

// The keys and bounds of range partitions. A row's partition key is, for each partition column, the byte 1
// and the key encoding of its value. A bound ends at its first MINVALUE, or with the byte 2 for MAXVALUE. So
// keys and bounds compare with memcmp.

#include "query/sql/table/table.h"

namespace redoguard::sql {

// With this order, append_sort_key writes one column of a partition key.
inline constexpr SortOrder kPartitionKeyOrder{.has_nulls_first = true};
inline constexpr char kMaximumBoundMarker = 2;

// Replaces the content of `key`. Returns false if a value is NULL: only a default partition takes that row.
[[nodiscard]] bool encode_partition_key(const Table& table, std::span<const size_t> column_indexes,
                                        const Value* row, Bytes& key);
// As in PostgreSQL, it is unquoted only if such a literal has the type `type`.
[[nodiscard]] std::string format_bound_value(TypeId type, Value value, TimeZone time_zone);
// Such as "FOR VALUES FROM (1) TO (MAXVALUE)". `partition` has Table::partition.
[[nodiscard]] std::string format_partition_bounds(const Table& partition, TimeZone time_zone);
// Whether one of the tables is a partition of the other.
[[nodiscard]] bool are_parent_and_partition(const Table& first, const Table& second);

[[nodiscard]] SqlError make_partition_violation(const Table& partition);
[[nodiscard]] SqlError make_missing_partition_error(const Table& parent, const Value* row,
                                                    TimeZone time_zone);

}  // namespace redoguard::sql
