#pragma once

// to_json and to_jsonb. Functions throw SqlError.

#include "query/sql/types/json.h"
#include "query/sql/types/time_zone.h"

namespace redoguard::sql {

// The result is a json. `value` may be NULL.
[[nodiscard]] Bytes convert_to_json(TypeId type, Value value, TimeZone time_zone);
// The quoted key of an object. Throws 22023 for NULL and for a value that is no scalar.
[[nodiscard]] Bytes convert_to_json_key(TypeId type, Value value, TimeZone time_zone);

}  // namespace redoguard::sql
