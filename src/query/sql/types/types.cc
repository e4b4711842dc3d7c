#include "query/sql/types/types.h"

#include <array>

#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

struct TypeDescription {
  uint32_t oid;
  uint32_t array_oid;
  int16_t length;
  std::string_view internal_name;
  std::string_view array_name;
  std::optional<TypeId> base_type{};
};

// Indexed by TypeId.
constexpr auto kTypes = std::to_array<TypeDescription>({
    {705, 0, -2, "", "unknown[]"},
    {705, 0, -2, "", "unknown[]"},
    {16, 1000, 1, "bool", "boolean[]"},
    {21, 1005, 2, "int2", "smallint[]"},
    {23, 1007, 4, "int4", "integer[]"},
    {20, 1016, 8, "int8", "bigint[]"},
    {1700, 1231, -1, "numeric", "numeric[]"},
    {700, 1021, 4, "float4", "real[]"},
    {701, 1022, 8, "float8", "double precision[]"},
    {25, 1009, -1, "text", "text[]"},
    {1043, 1015, -1, "varchar", "character varying[]"},
    {1042, 1014, -1, "bpchar", "character[]"},
    {17, 1001, -1, "bytea", "bytea[]"},
    {2950, 2951, 16, "uuid", "uuid[]"},
    {1082, 1182, 4, "date", "date[]"},
    {1114, 1115, 8, "timestamp", "timestamp without time zone[]"},
    {1184, 1185, 8, "timestamptz", "timestamp with time zone[]"},
    {1186, 1187, 16, "interval", "interval[]"},
    {1083, 1183, 8, "time", "time without time zone[]"},
    {114, 199, -1, "json", "json[]"},
    {3802, 3807, -1, "jsonb", "jsonb[]"},
    {3500, 2277, -1, "anyenum", "enum[]"},
    {26, 1028, 4, "oid", "oid[]", TypeId::kBigint},
    {19, 1003, 64, "name", "name[]", TypeId::kText},
    {18, 1002, 1, "char", "\"char\"[]", TypeId::kText},
    {2205, 2210, 4, "regclass", "regclass[]", TypeId::kBigint},
    {2206, 2211, 4, "regtype", "regtype[]", TypeId::kBigint},
    {4089, 4090, 4, "regnamespace", "regnamespace[]", TypeId::kBigint},
    {24, 1008, 4, "regproc", "regproc[]", TypeId::kText},
    {22, 1006, -1, "int2vector", "int2vector[]", get_array_type(TypeId::kSmallint)},
    {30, 1013, -1, "oidvector", "oidvector[]", get_array_type(TypeId::kBigint)},
    {2249, 2287, -1, "record", "record[]", TypeId::kBigint},
});

const TypeDescription& get_description(TypeId type) {
  return kTypes.at(static_cast<size_t>(get_element_type(type)));
}

}  // namespace

uint32_t get_type_oid(TypeId type) {
  return is_array_type(type) ? get_description(type).array_oid : get_description(type).oid;
}
uint32_t get_described_type_oid(Type type) {
  if (get_element_type(type.id) != TypeId::kEnum) return get_type_oid(type.id);
  if (type.modifier < 0)
    return get_type_oid(is_array_type(type.id) ? get_array_type(TypeId::kText) : TypeId::kText);
  return type.modifier + (is_array_type(type.id) ? 1 : 0);
}
int16_t get_type_length(TypeId type) {
  return is_array_type(type) ? int16_t{-1} : get_description(type).length;
}

std::string_view get_type_name(TypeId type) {
  const std::string_view name = get_description(type).array_name;
  return is_array_type(type) ? name : name.substr(0, name.find('['));
}

std::string get_internal_type_name(TypeId type) {
  return fmt::format("{}{}", is_array_type(type) ? "_" : "", get_description(type).internal_name);
}

TypeId get_base_type(TypeId type) {
  const TypeId base_type = get_description(type).base_type.value_or(type);
  return is_array_type(type) ? get_array_type(base_type) : base_type;
}

TypeId get_type_by_oid(uint32_t oid) {
  const TypeId type = oid == 0 || oid >= kFirstUserOid ? TypeId::kUnspecified : get_column_type_by_oid(oid);
  return get_element_type(type) == TypeId::kEnum ? TypeId::kUnspecified : type;
}

TypeId get_column_type_by_oid(uint32_t oid) {
  // The later types have no wire format.
  for (size_t index = 0; index <= static_cast<size_t>(TypeId::kInternalChar); ++index) {
    if (kTypes[index].oid == oid) return static_cast<TypeId>(index);
    if (kTypes[index].array_oid == oid) return get_array_type(static_cast<TypeId>(index));
  }
  throw_unsupported(fmt::format("the type with OID {}", oid));
}

std::optional<TypeId> find_type_by_internal_name(std::string_view name) {
  for (auto index = static_cast<size_t>(TypeId::kBoolean); index < kTypes.size(); ++index) {
    if (kTypes[index].internal_name == name && static_cast<TypeId>(index) != TypeId::kEnum)
      return static_cast<TypeId>(index);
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
