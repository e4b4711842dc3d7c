#include "query/sql/functions/json_conversion.h"

#include <absl/strings/ascii.h>

#include "query/sql/types/array.h"
#include "query/sql/types/datetime.h"

namespace redoguard::sql {

Bytes convert_to_json(TypeId type, Value value, TimeZone time_zone) {
  if (value.is_null()) return "null";
  if (type == TypeId::kBoolean) return value.is_true() ? "true" : "false";
  if (is_array_type(type)) {
    Bytes json = "[";
    for (const Value element : list_elements(get_element_type(type), value)) {
      json.append(json.size() > 1 ? "," : "")
          .append(convert_to_json(get_element_type(type), element, time_zone));
      check_value_size(json.size());
    }
    return json + ']';
  }
  std::string text = format_value(type, value, time_zone);
  if (is_json_type(type) || (is_number_type(type) && absl::ascii_isdigit(text.back()))) return text;
  if (type != TypeId::kDate && is_datetime_type(type) && is_finite_datetime(type, value.get_integer())) {
    text[text.find(' ')] = 'T';
    const size_t end = std::min(text.find(' '), text.size());
    if (type == TypeId::kTimestampTz && text[end - 3] != ':') text.insert(end, ":00");
  }
  return encode_json_string(text);
}

Bytes convert_to_json_key(TypeId type, Value value, TimeZone time_zone) {
  if (value.is_null() || is_array_type(type) || is_json_type(type))
    throw_error(sqlstate::kInvalidParameterValue,
                "the key of a JSON object must be a scalar, and must not be null");
  const Bytes json = convert_to_json(type, value, time_zone);
  return json.starts_with('"') ? json : encode_json_string(json);
}

}  // namespace redoguard::sql
