#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "commands/bench/settings.h"
#include "commands/bench/table_creation.h"

namespace redoguard::bench {

// The SQL text of the payment tables for one kind of primary key.
//
// Every kind encodes a payment_id reversibly. The *key position* is a 64-bit number that sorts as the key
// does.
class PaymentTables {
 public:
  explicit PaymentTables(const BenchSettings& settings);

  // With rotation there are three: one is being filled, one is complete, and one is about to be truncated.
  [[nodiscard]] uint32_t get_table_count() const { return table_count_; }
  [[nodiscard]] std::string format_table_name(uint32_t table_index) const;
  [[nodiscard]] TableDefinition make_definition(uint32_t table_index) const;

  [[nodiscard]] size_t get_key_column_count() const { return kind_ == KeyKind::kComposite ? 2 : 1; }
  [[nodiscard]] std::string_view get_key_columns() const;
  // Replaces values[0] and, for a composite key, values[1] with the key in text format.
  void format_key(uint64_t payment_id, std::string* values) const;
  // The inverse of format_key; 0 if the values are malformed.
  [[nodiscard]] uint64_t parse_key(std::string_view first_value, std::string_view second_value) const;

  // The parameters are the key columns, debtor_id, creditor_id, amount and message.
  [[nodiscard]] std::string format_insert_statement(uint32_t table_index) const;
  // Selects amount and message; the parameters are the key columns.
  [[nodiscard]] std::string format_lookup_statement(uint32_t table_index) const;

  [[nodiscard]] uint64_t get_key_position(uint64_t payment_id) const;
  // The first and the last key position that a payment of `run_id` can have.
  [[nodiscard]] std::pair<uint64_t, uint64_t> get_run_range(uint64_t run_id) const;
  // The first position at or after `key_position` at which a range may end.
  [[nodiscard]] uint64_t align_range_end(uint64_t key_position) const;
  // Selects debtor_id, creditor_id, amount and the key columns between two key positions, inclusive.
  [[nodiscard]] std::string format_range_query(uint32_t table_index, uint64_t first_position,
                                               uint64_t last_position) const;

 private:
  [[nodiscard]] bool is_scrambled() const { return kind_ == KeyKind::kUuid || kind_ == KeyKind::kText; }

  KeyKind kind_;
  uint32_t table_count_;
};

}  // namespace redoguard::bench
