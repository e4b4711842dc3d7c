#include "query/sql/types.h"

#include <array>

#include "query/sql/sql_error.h"

namespace redoguard::sql {
namespace {

struct TypeDescription {
  uint32_t oid;
  int16_t length;
  std::string_view internal_name;
  std::string_view name;
};

// Indexed by TypeId.
constexpr auto kTypes = std::to_array<TypeDescription>({
    {705, -2, "", "unknown"},
    {705, -2, "", "unknown"},
    {16, 1, "bool", "boolean"},
    {21, 2, "int2", "smallint"},
    {23, 4, "int4", "integer"},
    {20, 8, "int8", "bigint"},
    {1700, -1, "numeric", "numeric"},
    {25, -1, "text", "text"},
    {1043, -1, "varchar", "character varying"},
    {1042, -1, "bpchar", "character"},
    {17, -1, "bytea", "bytea"},
    {2950, 16, "uuid", "uuid"},
    {1082, 4, "date", "date"},
    {1114, 8, "timestamp", "timestamp without time zone"},
    {1184, 8, "timestamptz", "timestamp with time zone"},
});

const TypeDescription& get_description(TypeId type) { return kTypes.at(static_cast<size_t>(type)); }

}  // namespace

uint32_t get_type_oid(TypeId type) { return get_description(type).oid; }
int16_t get_type_length(TypeId type) { return get_description(type).length; }
std::string_view get_type_name(TypeId type) { return get_description(type).name; }

TypeId get_type_by_oid(uint32_t oid) {
  if (oid == 0) return TypeId::kUnspecified;
  for (size_t index = 0; index < kTypes.size(); ++index) {
    if (kTypes[index].oid == oid) return static_cast<TypeId>(index);
  }
  throw_unsupported(fmt::format("the type with OID {}", oid));
}

std::optional<TypeId> find_type_by_internal_name(std::string_view name) {
  for (auto index = static_cast<size_t>(TypeId::kBoolean); index < kTypes.size(); ++index) {
    if (kTypes[index].internal_name == name) return static_cast<TypeId>(index);
  }
  return std::nullopt;
}

void check_value_size(size_t size) {
  if (size <= kMaxValueSize) return;
  throw_error(sqlstate::kProgramLimitExceeded, "value size {} exceeds the limit of {} bytes", size,
              kMaxValueSize);
}

void throw_out_of_range(TypeId type) {
  throw_error(sqlstate::kNumericValueOutOfRange, "{} out of range", get_type_name(type));
}

}  // namespace redoguard::sql
