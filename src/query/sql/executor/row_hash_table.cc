#include "query/sql/executor/row_hash_table.h"

#include <algorithm>

#include "query/sql/types/byte_order.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

constexpr size_t kLookupBlockSize = 2 * kKibibyte;

uint64_t hash_spilled_key(ByteSpan key) { return std::hash<ByteSpan>()(key); }

}  // namespace

struct RowHashTable::SpilledTable {
  explicit SpilledTable(std::string_view operation)
      : sorter(std::in_place, *WorkMeter::find_current(), operation), memory(operation) {}

  // The sort key is the hash value.
  void add_row(const KeyedRow& row) {
    sorter->add_row(get_object_bytes(boost::endian::native_to_big(hash_spilled_key(row.key))),
                    [&](Bytes& output) {
                      append_byte_string(row.key, output);
                      output.append(row.row);
                    });
  }

  void write_blocks() {
    sorter->sort_rows();
    while (std::optional<KeyedRow> sorted = sorter->read_next_row()) {
      const ByteSpan key = take_byte_string(sorted->row);
      const auto hash = load_big_endian<uint64_t>(sorted->key.data());
      if (rows.append_row({key, sorted->row})) {
        last_hashes.emplace_back();
        memory.add_external_size(sizeof(TemporaryFile::Block));
        memory.enforce_limits();
      }
      last_hashes.back() = hash;
    }
    rows.finish_run();
    sorter.reset();
  }

  bool visit_matches(ByteSpan key, RowVisitor visit_row) const {
    const uint64_t hash = hash_spilled_key(key);
    size_t index = std::ranges::lower_bound(last_hashes, hash) - last_hashes.begin();
    for (; index < last_hashes.size(); ++index) {
      SpilledRunReader reader(rows, index, index + 1);
      while (const std::optional<KeyedRow> row = reader.read_next_row()) {
        if (row->key == key && !visit_row(row->row)) return false;
      }
      if (last_hashes[index] != hash) break;
    }
    return true;
  }

  std::optional<RowSorter> sorter;
  SpilledRun rows{std::make_shared<TemporaryFile>(), kLookupBlockSize};
  WorkMemory memory;
  std::pmr::vector<uint64_t> last_hashes{&memory};  // Of each block.
};

RowHashTable::RowHashTable(std::string_view operation)
    : operation_(operation), keys_(std::in_place, operation), chains_(std::in_place, &keys_->memory) {}

RowHashTable::~RowHashTable() = default;

void RowHashTable::add_row(ByteSpan key, ByteSpan row) {
  if (spilled_ != nullptr) return spilled_->add_row({key, row});
  const auto [index, is_new] = keys_->add_key(key);
  WorkMemory& memory = keys_->memory;
  auto* added =
      std::pmr::polymorphic_allocator<>(&memory).new_object<ChainedRow>(ChainedRow{memory.copy_bytes(row)});
  if (is_new) {
    chains_->emplace_back(added, added);
  } else {
    std::exchange((*chains_)[index].second, added)->next = added;
  }
  spill_large_table();
}

void RowHashTable::add_key(ByteSpan key) {
  if (spilled_ != nullptr) return spilled_->add_row({key, {}});
  if (keys_->add_key(key).second) spill_large_table();
}

void RowHashTable::spill_large_table() {
  if (!keys_->memory.should_spill(KeyTable::kSpillFactor)) return keys_->memory.enforce_limits();
  auto spilled = std::make_unique<SpilledTable>(operation_);
  visit_all_rows([&](const KeyedRow& row) {
    spilled->add_row(row);
    return true;
  });
  spilled_ = std::move(spilled);
  chains_.reset();
  keys_.reset();
}

void RowHashTable::finish_build() {
  if (spilled_ != nullptr) spilled_->write_blocks();
}

bool RowHashTable::visit_chain(size_t key_index, RowVisitor visit_row) const {
  if (chains_->empty()) return visit_row({});
  for (const ChainedRow* row = (*chains_)[key_index].first; row != nullptr; row = row->next) {
    if (!visit_row(row->bytes)) return false;
  }
  return true;
}

bool RowHashTable::visit_matches(ByteSpan key, RowVisitor visit_row) const {
  if (spilled_ != nullptr) return spilled_->visit_matches(key, visit_row);
  const std::optional<size_t> index = keys_->find_key(key);
  return !index || visit_chain(*index, visit_row);
}

bool RowHashTable::visit_all_rows(KeyedRowVisitor visit_row) const {
  if (spilled_ != nullptr) {
    SpilledRunReader reader(spilled_->rows);
    while (const std::optional<KeyedRow> row = reader.read_next_row()) {
      if (!visit_row(*row)) return false;
    }
    return true;
  }
  const std::span<const ByteSpan> keys = keys_->get_keys();
  for (size_t index = 0; index < keys.size(); ++index) {
    if (!visit_chain(index, [&](ByteSpan row) { return visit_row({keys[index], row}); })) return false;
  }
  return true;
}

}  // namespace redoguard::sql
