#pragma once

// Binary encoding of aggregates: fields in declaration order, integers in fixed-width little-endian, strings
// and vectors after a 32-bit count, optionals after a presence byte. Reordering fields changes the format.
// An aggregate may have one SharedBytes field, the payload, which travels beside the encoding without a copy.

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/cluster_version.h"

namespace redoguard {

// A field that encodings of cluster versions before `Version` omit. Decoding those leaves it unchanged.
template <ClusterVersion Version, typename T>
struct Since {
  static constexpr ClusterVersion kFirstVersion = Version;
  T value{};

  [[nodiscard]] static bool is_encoded_in(ClusterVersion version) {
    REDOGUARD_CHECK(version != kNoClusterVersion, "a Since field needs an encoding with a cluster version");
    return version >= Version;
  }
};

namespace serialization_internal {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsSpecialization = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsSpecialization<Template<Arguments...>, Template> = true;

template <typename T>
concept FixedWidth = std::is_arithmetic_v<T> || std::is_enum_v<T> ||
    kIsSpecialization<T, std::chrono::duration> || kIsSpecialization<T, std::chrono::time_point>;
template <typename T>
concept VersionGated = std::is_same_v<T, Since<T::kFirstVersion, decltype(T::value)>>;
template <typename T>
concept Array = requires {
  std::tuple_size<T>::value;
  typename T::value_type;
};

}  // namespace serialization_internal

class Encoder {
 public:
  explicit Encoder(Bytes& output, ClusterVersion version = kNoClusterVersion)
      : output_(output), version_(version) {}

  template <typename T>
  void write_value(const T& value) {
    using namespace serialization_internal;
    if constexpr (FixedWidth<T>) {
      output_.append(get_object_bytes(value));
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      payload_ = value;
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, ByteSpan>) {
      write_value(static_cast<uint32_t>(value.size()));
      output_.append(value);
    } else if constexpr (kIsSpecialization<T, std::optional>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (kIsSpecialization<T, std::vector> || Array<T>) {
      if constexpr (!Array<T>) write_value(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) write_value(element);
    } else if constexpr (VersionGated<T>) {
      if (T::is_encoded_in(version_)) write_value(value.value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write_value(field); });
    }
  }

  SharedBytes take_payload() { return std::move(payload_); }

 private:
  Bytes& output_;
  SharedBytes payload_;
  ClusterVersion version_;
};

// Accepts any input. Decoded ByteSpan fields borrow from the input. Enumerations are not range-checked.
class Decoder {
 public:
  explicit Decoder(ByteSpan input, SharedBytes payload = {}, ClusterVersion version = kNoClusterVersion)
      : input_(input), payload_(std::move(payload)), version_(version) {}

  template <typename T>
  void read_value(T& value) {
    using namespace serialization_internal;
    if constexpr (std::is_same_v<T, bool>) {
      value = read_integer<uint8_t>() != 0;
    } else if constexpr (FixedWidth<T>) {
      value = read_integer<T>();
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      value = std::move(payload_);
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, ByteSpan>) {
      value = take_bytes(read_integer<uint32_t>());
    } else if constexpr (kIsSpecialization<T, std::optional>) {
      value.reset();
      if (read_integer<uint8_t>() != 0) read_value(value.emplace());
    } else if constexpr (kIsSpecialization<T, std::vector>) {
      const auto count = read_integer<uint32_t>();
      value.clear();
      value.reserve(std::min<size_t>(count, input_.size() / sizeof(typename T::value_type) + 1));
      for (uint32_t index = 0; index < count && !is_truncated_; ++index) read_value(value.emplace_back());
    } else if constexpr (Array<T>) {
      for (auto& element : value) read_value(element);
    } else if constexpr (VersionGated<T>) {
      if (T::is_encoded_in(version_)) read_value(value.value);
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_value(field); });
    }
  }

  [[nodiscard]] bool is_truncated() const { return is_truncated_; }
  [[nodiscard]] size_t get_remaining_size() const { return input_.size(); }

 private:
  ByteSpan take_bytes(size_t size) {
    if (size > input_.size()) is_truncated_ = true;
    if (is_truncated_) return {};
    const ByteSpan bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T read_integer() {
    const ByteSpan bytes = take_bytes(sizeof(T));
    return is_truncated_ ? T{} : load_unaligned<T>(bytes.data());
  }

  ByteSpan input_;
  SharedBytes payload_;
  ClusterVersion version_;
  bool is_truncated_ = false;
};

template <typename T>
[[nodiscard]] Bytes encode_value(const T& value, ClusterVersion version = kNoClusterVersion) {
  Bytes output;
  Encoder(output, version).write_value(value);
  return output;
}

template <typename T>
[[nodiscard]] Result<T> decode_value(ByteSpan input, SharedBytes payload = {},
                                     ClusterVersion version = kNoClusterVersion) {
  T value{};
  Decoder decoder(input, std::move(payload), version);
  decoder.read_value(value);
  if (decoder.is_truncated() || decoder.get_remaining_size() != 0) {
    return make_error(ErrorCode::kCorruption, "malformed encoding: size={} truncated={}", input.size(),
                      decoder.is_truncated());
  }
  return value;
}

}  // namespace redoguard
