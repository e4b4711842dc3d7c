#include "commands/bench/payment_table.h"

#include <fmt/format.h>

#include <charconv>
#include <limits>

#include "commands/bench/payment.h"
#include "commands/bench/random.h"

namespace redoguard::bench {
namespace {

constexpr std::string_view kTextKeyPrefix = "PAY-";

std::string format_uuid(uint64_t high, uint64_t low) {
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", high >> 32, (high >> 16) & 0xffff, high & 0xffff,
                     low >> 48, low & 0xffffffffffff);
}

std::string format_text_key(uint64_t key_position) {
  return fmt::format("{}{:016x}", kTextKeyPrefix, key_position);
}

uint64_t parse_number(std::string_view text, int base) {
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

}  // namespace

PaymentTables::PaymentTables(const BenchSettings& settings)
    : kind_(settings.key_kind), table_count_(settings.rotation_period > 0s ? 3 : 1) {}

std::string PaymentTables::format_table_name(uint32_t table_index) const {
  std::string name = "payments";
  if (kind_ == KeyKind::kUuid) name += "_uuid";
  if (kind_ == KeyKind::kText) name += "_text";
  if (kind_ == KeyKind::kComposite) name += "_composite";
  return table_count_ == 1 ? name : fmt::format("{}_rotating_{}", name, table_index);
}

TableDefinition PaymentTables::make_definition(uint32_t table_index) const {
  std::string_view key_definition = "payment_id bigint";
  if (kind_ == KeyKind::kUuid) key_definition = "payment_id uuid";
  if (kind_ == KeyKind::kText) key_definition = "payment_id text";
  if (kind_ == KeyKind::kComposite) key_definition = "sender_id bigint, sequence_number bigint";
  return {.name = format_table_name(table_index),
          .columns = fmt::format("{}, debtor_id bigint NOT NULL, creditor_id bigint NOT NULL, "
                                 "amount bigint NOT NULL CHECK (amount > 0), "
                                 "created_at timestamptz NOT NULL DEFAULT now(), message text NOT NULL",
                                 key_definition),
          .key_columns = get_key_columns()};
}

std::string_view PaymentTables::get_key_columns() const {
  return kind_ == KeyKind::kComposite ? "sender_id, sequence_number" : "payment_id";
}

void PaymentTables::format_key(uint64_t payment_id, std::string* values) const {
  const uint64_t key_position = get_key_position(payment_id);
  if (kind_ == KeyKind::kUuid) {
    values[0] = format_uuid(key_position, scramble_bits(key_position));
  } else if (kind_ == KeyKind::kText) {
    values[0] = format_text_key(key_position);
  } else if (kind_ == KeyKind::kComposite) {
    values[0] = fmt::format_int(payment_id >> kSenderShift).c_str();
    values[1] = fmt::format_int(payment_id & kSequenceMask).c_str();
  } else {
    values[0] = fmt::format_int(payment_id).c_str();
  }
}

uint64_t PaymentTables::parse_key(std::string_view first_value, std::string_view second_value) const {
  if (kind_ == KeyKind::kUuid) {
    std::string digits(first_value);
    std::erase(digits, '-');
    return unscramble_bits(parse_number(std::string_view(digits).substr(0, 16), 16));
  }
  if (kind_ == KeyKind::kText) {
    if (!first_value.starts_with(kTextKeyPrefix)) return 0;
    return unscramble_bits(parse_number(first_value.substr(kTextKeyPrefix.size()), 16));
  }
  if (kind_ == KeyKind::kComposite) {
    return (parse_number(first_value, 10) << kSenderShift) + parse_number(second_value, 10);
  }
  return parse_number(first_value, 10);
}

std::string PaymentTables::format_insert_statement(uint32_t table_index) const {
  return fmt::format(
      "INSERT INTO {} ({}, debtor_id, creditor_id, amount, message) VALUES ($1, $2, $3, $4, $5{})",
      format_table_name(table_index), get_key_columns(), kind_ == KeyKind::kComposite ? ", $6" : "");
}

std::string PaymentTables::format_lookup_statement(uint32_t table_index) const {
  return fmt::format(
      "SELECT amount, message FROM {} WHERE {}", format_table_name(table_index),
      kind_ == KeyKind::kComposite ? "sender_id = $1 AND sequence_number = $2" : "payment_id = $1");
}

uint64_t PaymentTables::get_key_position(uint64_t payment_id) const {
  return is_scrambled() ? scramble_bits(payment_id) : payment_id;
}

std::pair<uint64_t, uint64_t> PaymentTables::get_run_range(uint64_t run_id) const {
  if (is_scrambled()) return {0, std::numeric_limits<uint64_t>::max()};
  return {make_payment_id(run_id, 0, 0), make_payment_id(run_id + 1, 0, 0) - 1};
}

uint64_t PaymentTables::align_range_end(uint64_t key_position) const {
  return kind_ == KeyKind::kComposite ? key_position | kSequenceMask : key_position;
}

std::string PaymentTables::format_range_query(uint32_t table_index, uint64_t first_position,
                                              uint64_t last_position) const {
  std::string condition;
  if (kind_ == KeyKind::kUuid) {
    condition = fmt::format("payment_id BETWEEN '{}' AND '{}'", format_uuid(first_position, 0),
                            format_uuid(last_position, std::numeric_limits<uint64_t>::max()));
  } else if (kind_ == KeyKind::kText) {
    condition = fmt::format("payment_id BETWEEN '{}' AND '{}'", format_text_key(first_position),
                            format_text_key(last_position));
  } else if (kind_ == KeyKind::kComposite) {
    condition = fmt::format("sender_id BETWEEN {} AND {}", first_position >> kSenderShift,
                            last_position >> kSenderShift);
  } else {
    condition = fmt::format("payment_id BETWEEN {} AND {}", first_position, last_position);
  }
  return fmt::format("SELECT debtor_id, creditor_id, amount, {} FROM {} WHERE {}", get_key_columns(),
                     format_table_name(table_index), condition);
}

}  // namespace redoguard::bench
