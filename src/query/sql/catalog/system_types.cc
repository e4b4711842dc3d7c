#include "query/sql/catalog/system_types.h"

#include <algorithm>
#include <array>

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {
namespace {

using enum TypeId;

constexpr auto kOperatorClasses = std::to_array<OperatorClass>({
    {kBoolean, 10003, 424},
    {kSmallint, 1979, 1976},
    {kInteger, 1978, 1976},
    {kBigint, 3124, 1976},
    {kNumeric, 3125, 1988},
    {kReal, 10012, 1970},
    {kDouble, 3123, 1970},
    {kTime, 10038, 1996},
    {kJsonb, 10088, 4033},
    {kText, 3126, 1994},
    {kChar, 10004, 426},
    {kBytea, 10006, 428},
    {kUuid, 10065, 2968},
    {kDate, 3122, 434},
    {kTimestamp, 3128, 434},
    {kTimestampTz, 3127, 434},
    {kInterval, 10022, 1982},
});

std::string_view get_category(TypeId type) {
  if (type == kInternalChar) return "Z";
  if (type == kRegproc) return "N";
  type = get_base_type(type);
  if (is_array_type(type)) return "A";
  if (is_number_type(type)) return "N";
  if (is_string_type(type)) return "S";
  if (is_datetime_type(type) || type == kTime) return "D";
  if (type == kEnum) return "E";
  return type == kBoolean ? "B" : type == kInterval ? "T" : "U";
}

std::string_view get_alignment(TypeId type) {
  const TypeId element_type = get_element_type(type);
  if (get_type_length(element_type) == 8 || element_type == kInterval) return "d";
  if (get_type_length(type) == 1 || type == kUuid || type == kName) return "c";
  return type == kSmallint ? "s" : "i";
}

std::string_view get_storage(TypeId type) {
  if (get_type_length(type) > 0 || type == kInt2Vector || type == kOidVector) return "p";
  return type == kNumeric ? "m" : "x";
}

int64_t get_element_oid(TypeId type) {
  if (is_array_type(type)) return get_type_oid(get_element_type(type));
  if (type == kInt2Vector) return get_type_oid(kSmallint);
  if (type == kOidVector) return get_type_oid(kOid);
  return type == kName ? get_type_oid(kInternalChar) : 0;
}

}  // namespace

SystemTypeProperties get_type_properties(TypeId type) {
  constexpr std::array kPreferredTypes{kBoolean, kText, kTimestampTz, kInterval, kOid, kDouble};
  constexpr std::array kTypesWithModifier{kNumeric,     kVarchar,  kChar, kTimestamp,
                                          kTimestampTz, kInterval, kTime};
  constexpr std::array kTypesWithUnderscore{kNumeric,  kUuid, kDate, kTimestamp, kTimestampTz,
                                            kInterval, kTime, kJson, kJsonb};
  const TypeId element_type = get_element_type(type);
  const std::string element_name = get_internal_type_name(element_type);
  SystemTypeProperties properties{
      .is_passed_by_value = get_type_length(type) > 0 && get_type_length(type) <= 8,
      .is_preferred = std::ranges::count(kPreferredTypes, type) > 0,
      .category = get_category(type),
      .alignment = get_alignment(type),
      .storage = get_storage(type),
      .element_oid = get_element_oid(type),
      .function_prefix = is_array_type(type) ? "array_" : element_name};
  if (is_string_type(element_type)) properties.collation_oid = kDefaultCollationOid;
  if (element_type == kName) properties.collation_oid = kCCollationOid;
  if (std::ranges::count(kTypesWithUnderscore, type) > 0) properties.function_prefix += '_';
  if (std::ranges::count(kTypesWithModifier, element_type) > 0) {
    properties.modifier_input_function = element_name + "typmodin";
    properties.modifier_output_function = element_name + "typmodout";
  }
  if (properties.element_oid != 0)
    properties.subscript_function = type == kName ? "raw_array_subscript_handler" : "array_subscript_handler";
  if (type == kJsonb) properties.subscript_function = "jsonb_subscript_handler";
  return properties;
}

std::span<const OperatorClass> get_operator_classes() { return kOperatorClasses; }

int64_t get_operator_class_oid(TypeId column_type) {
  const auto* found = std::ranges::find(kOperatorClasses, column_type == kVarchar ? kText : column_type,
                                        &OperatorClass::type);
  constexpr int64_t kArrayClassOid = 10'000;
  constexpr int64_t kEnumClassOid = 10'069;
  if (found != kOperatorClasses.end()) return found->oid;
  return is_array_type(column_type) ? kArrayClassOid : kEnumClassOid;
}

std::optional<TypeId> select_truncating_type(std::span<const TypeId> types) {
  std::vector<TypeId> known_types(types.begin(), types.end());
  std::erase_if(known_types, is_untyped);
  // PostgreSQL keeps text or name, whichever is first, and prefers name to the other string types.
  if (known_types.empty() || get_element_type(known_types[0]) == kText) return std::nullopt;
  if (std::ranges::count(known_types, kInternalChar, get_element_type) > 0)
    return select_common_type(known_types);
  const auto name_type = std::ranges::find(types, kName, get_element_type);
  std::ranges::transform(known_types, known_types.begin(), get_base_type);
  if (name_type == types.end() || !select_common_type(known_types)) return std::nullopt;
  return *name_type;
}

void check_internal_char_operands(std::span<const TypeId> types) {
  if (std::ranges::count(types, kInternalChar, get_element_type) > 0 && !select_common_type(types))
    throw_unsupported("combining \"char\" with another type");
}

}  // namespace redoguard::sql
