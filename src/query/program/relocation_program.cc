#include "query/program/relocation_program.h"

#include "common/base/check.h"
#include "query/program/service_program.h"
#include "query/sql/table/placement_stamps.h"

namespace redoguard {

CommitRequest build_relocation_request(const sql::Table& table,
                                       std::span<const ValueRelocation> relocations) {
  RelocationArguments arguments{table.name, table.tree};
  Bytes values;
  absl::flat_hash_map<ValueReference, uint64_t> offsets;
  for (const ValueRelocation& relocation : relocations) {
    REDOGUARD_CHECK(relocation.value.size() == relocation.reference.size);
    const auto [entry, is_new] = offsets.try_emplace(relocation.reference, values.size());
    if (is_new) values.append(relocation.value.get_span());
    arguments.values.push_back({relocation.key, relocation.reference, entry->second});
  }
  CommitRequest request{build_service_program(ProgramKind::kRelocateValues, encode_value(arguments)),
                        SharedBytes(std::move(values))};
  if (!relocations.empty())
    request.placement.add_row(sql::get_placement_stamp(table), relocations.front().key);
  request.placement.frees_space = true;
  request.placement.is_background = true;
  return request;
}

uint64_t get_relocated_row_count(ByteSpan output) { return decode_service_output<uint64_t>(output); }

CommitRequest build_counter_erasure_request(std::span<const UsageKey> keys) {
  return {build_service_program(ProgramKind::kEraseCounters,
                                encode_value(std::vector(keys.begin(), keys.end())))};
}

CommitRequest build_spare_release_request(StreamIndex stream) {
  CommitRequest request{build_service_program(ProgramKind::kFreeSpareExtents, encode_value(stream))};
  request.placement.frees_space = true;
  request.placement.is_background = true;
  return request;
}

}  // namespace redoguard
