#pragma once

// pgJDBC sends a CallableStatement as `select * from f($1, $2) as result`, with a parameter of the type void
// for each output. PostgreSQL omits those from the call.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace redoguard::sql {

inline constexpr uint32_t kVoidOid = 2278;

struct CallWithoutVoid {
  std::string text;
  std::vector<uint32_t> type_oids;  // The omitted parameters remain, as text.
  std::vector<size_t> void_parameter_indexes;
};

// nullopt unless `query` starts like such a call and has a void parameter. Throws SqlError.
[[nodiscard]] std::optional<CallWithoutVoid> remove_void_arguments(std::string_view query,
                                                                   std::span<const uint32_t> type_oids);

}  // namespace redoguard::sql
