#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/base/bytes.h"

namespace redoguard::sql {

inline constexpr size_t kMaxValueSize = 16 * kMebibyte;
inline constexpr uint32_t kFirstUserOid = 16'384;

// The numeric values are part of the transaction program format.
enum class TypeId : uint8_t {
  kUnspecified,  // A parameter whose type the planner infers.
  kUnknown,      // A string literal, converted to the type that its context requires.
  kBoolean,
  kSmallint,
  kInteger,
  kBigint,
  kNumeric,
  kReal,
  kDouble,
  kText,
  kVarchar,
  kChar,
  kBytea,
  kUuid,
  kDate,
  kTimestamp,
  kTimestampTz,
  kInterval,
  kTime,
  kJson,
  kJsonb,
  kEnum,  // Type::modifier is the OID of the enum type.
  // These occur only in queries of the system catalog. Operators and functions see their base types.
  kOid,
  kName,
  kInternalChar,
  kRegclass,
  kRegtype,
  kRegnamespace,
  kRegproc,
  kInt2Vector,
  kOidVector,
  kIndexedElement,  // The record (x, n) of _pg_expandarray, as x << 32 | n.
  kArrayFlag = 64,  // Added to the type of the elements.
};

struct Type {
  TypeId id = TypeId::kUnspecified;
  int32_t modifier = -1;  // PostgreSQL's typmod.

  friend bool operator==(const Type&, const Type&) = default;
};

inline constexpr Type kBooleanType{TypeId::kBoolean};

[[nodiscard]] uint32_t get_type_oid(TypeId type);
// As a client sees it. The array type of an enum has the next OID.
[[nodiscard]] uint32_t get_described_type_oid(Type type);
// PostgreSQL's typlen.
[[nodiscard]] int16_t get_type_length(TypeId type);
// The name in error messages, such as "character varying".
[[nodiscard]] std::string_view get_type_name(TypeId type);
// For a parameter. OIDs 0 and 705, and those of enums and domains, give kUnspecified. Throws 0A000 for a type
// outside the subset.
[[nodiscard]] TypeId get_type_by_oid(uint32_t oid);
// The inverse of get_type_oid(TypeId).
[[nodiscard]] TypeId get_column_type_by_oid(uint32_t oid);
// Looks up a name of pg_type, such as "int8".
[[nodiscard]] std::optional<TypeId> find_type_by_internal_name(std::string_view name);
[[nodiscard]] std::string get_internal_type_name(TypeId type);
// `type` itself, unless it or its element type belongs to the system catalog.
[[nodiscard]] TypeId get_base_type(TypeId type);

[[nodiscard]] constexpr bool is_array_type(TypeId type) { return type >= TypeId::kArrayFlag; }
[[nodiscard]] constexpr TypeId get_array_type(TypeId element_type) {
  return static_cast<TypeId>(static_cast<int>(element_type) | static_cast<int>(TypeId::kArrayFlag));
}
// `type` itself, unless it is an array type.
[[nodiscard]] constexpr TypeId get_element_type(TypeId type) {
  return static_cast<TypeId>(static_cast<int>(type) & ~static_cast<int>(TypeId::kArrayFlag));
}

[[nodiscard]] constexpr bool is_integer_type(TypeId type) {
  return type >= TypeId::kSmallint && type <= TypeId::kBigint;
}
[[nodiscard]] constexpr bool is_number_type(TypeId type) {
  return type >= TypeId::kSmallint && type <= TypeId::kDouble;
}
[[nodiscard]] constexpr bool is_float_type(TypeId type) {
  return type == TypeId::kReal || type == TypeId::kDouble;
}
[[nodiscard]] constexpr bool is_json_type(TypeId type) {
  return type == TypeId::kJson || type == TypeId::kJsonb;
}
[[nodiscard]] constexpr bool is_string_type(TypeId type) {
  return type >= TypeId::kText && type <= TypeId::kChar;
}
[[nodiscard]] constexpr bool is_datetime_type(TypeId type) {
  return type >= TypeId::kDate && type <= TypeId::kTimestampTz;
}
// Whether a Value of this type holds an integer rather than bytes.
[[nodiscard]] constexpr bool is_stored_as_integer(TypeId type) {
  return type == TypeId::kBoolean || is_integer_type(type) || is_datetime_type(type) ||
         type == TypeId::kTime || type == TypeId::kOid;
}

// For a type that is stored as an integer: whether `integer` fits its width.
[[nodiscard]] constexpr bool is_in_range(TypeId type, int64_t integer) {
  if (type == TypeId::kSmallint) return integer == static_cast<int16_t>(integer);
  return type != TypeId::kInteger || integer == static_cast<int32_t>(integer);
}
[[noreturn]] void throw_out_of_range(TypeId type);
// Throws 54000 if `size` exceeds kMaxValueSize.
void check_value_size(size_t size);

// The modifier of char(n) and varchar(n) is n + kModifierOffset; that of numeric(p,s) is (p << 16 | s) +
// kModifierOffset; that of timestamp(p) is p. An array has the modifier of its elements.
inline constexpr int32_t kModifierOffset = 4;

struct LazyBytes;

// NULL, an integer or borrowed bytes; the type is known from the plan. A date is in days and a timestamp in
// microseconds since 2000-01-01, and a time in microseconds since midnight.
class Value {
 public:
  Value() = default;  // NULL.
  [[nodiscard]] static Value make_integer(int64_t integer) {
    Value value;
    value.integer_ = integer;
    value.kind_ = Kind::kInteger;
    return value;
  }
  [[nodiscard]] static Value make_boolean(bool boolean) { return make_integer(boolean ? 1 : 0); }
  [[nodiscard]] static Value make_bytes(ByteSpan bytes) {
    Value value;
    value.data_ = bytes.data();
    value.size_ = static_cast<uint32_t>(bytes.size());
    value.kind_ = Kind::kBytes;
    return value;
  }
  // Spaces pad the loaded bytes to `size`.
  [[nodiscard]] static Value make_lazy(LazyBytes& lazy, size_t size) {
    Value value;
    value.lazy_ = &lazy;
    value.size_ = static_cast<uint32_t>(size);
    value.kind_ = Kind::kLazyBytes;
    return value;
  }

  [[nodiscard]] bool is_null() const { return kind_ == Kind::kNull; }
  [[nodiscard]] bool is_integer() const { return kind_ == Kind::kInteger; }
  [[nodiscard]] bool is_true() const { return !is_null() && integer_ != 0; }
  [[nodiscard]] bool is_false() const { return !is_null() && integer_ == 0; }
  [[nodiscard]] int64_t get_integer() const { return integer_; }
  // The first call on a lazy value or any of its copies reads and decompresses it, so it may block and throw.
  // It returns no bytes if the run lacks the value, and is then incomplete.
  [[nodiscard]] ByteSpan get_bytes() const { return is_lazy() ? load_lazy_bytes() : ByteSpan(data_, size_); }
  // The size of the bytes, without loading them. 0 for NULL and integers.
  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] LazyBytes* find_lazy_bytes() const { return is_lazy() ? lazy_ : nullptr; }

 private:
  // It fills the object. With tail padding, GCC copies 15 bytes by overlapping moves through the stack, and
  // each of those loads waits for the previous stores.
  enum class Kind : uint32_t { kNull, kInteger, kBytes, kLazyBytes };

  [[nodiscard]] bool is_lazy() const { return kind_ == Kind::kLazyBytes; }
  [[nodiscard]] ByteSpan load_lazy_bytes() const;  // In column_codec.cc.

  union {
    int64_t integer_ = 0;
    const char* data_;
    LazyBytes* lazy_;
  };
  uint32_t size_ = 0;
  Kind kind_ = Kind::kNull;
};

}  // namespace redoguard::sql
