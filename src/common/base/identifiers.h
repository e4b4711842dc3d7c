#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <limits>

namespace redoguard {

// An integer that does not convert to integers with another Tag.
template <typename Tag, typename Integer = uint64_t>
struct StrongInteger {
  Integer value = 0;

  friend constexpr auto operator<=>(const StrongInteger&, const StrongInteger&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const StrongInteger& integer) {
    return Hash::combine(std::move(hash), integer.value);
  }
};

using Scn = StrongInteger<struct ScnTag>;                // System change number; 0 precedes every commit.
using RedoOffset = StrongInteger<struct RedoOffsetTag>;  // Byte offset in one stream, across all epochs.
using Epoch = StrongInteger<struct EpochTag>;            // The first epoch is 1.
using PageId = StrongInteger<struct PageIdTag>;
using DatabaseId = StrongInteger<struct DatabaseIdTag>;
using InstanceId = StrongInteger<struct InstanceIdTag, uint32_t>;  // From 1 within a site; 0 is no instance.
using FencingToken = StrongInteger<struct FencingTokenTag>;        // Random; 0 is no token.

// Index of a redo stream, from 0. Instance n owns index n - 1; operators see it as thread n.
using StreamIndex = uint32_t;

inline constexpr StreamIndex kMaxStreamCount = 8;
inline constexpr Scn kMaxScn{std::numeric_limits<uint64_t>::max()};

[[nodiscard]] constexpr StreamIndex get_own_stream(InstanceId instance) { return instance.value - 1; }

// One SCN per stream: a dependency vector or a durable vector. Entries past the stream count are 0.
struct ScnVector {
  std::array<Scn, kMaxStreamCount> scns{};

  [[nodiscard]] static ScnVector make_uniform(Scn scn, StreamIndex stream_count) {
    ScnVector vector;
    std::fill_n(vector.scns.begin(), stream_count, scn);
    return vector;
  }
  Scn& operator[](StreamIndex stream) { return scns[stream]; }
  const Scn& operator[](StreamIndex stream) const { return scns[stream]; }
  void merge_from(const ScnVector& other) {
    for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
      scns[stream].value = std::max(scns[stream].value, other[stream].value);
    }
  }
  [[nodiscard]] bool is_covered_by(const ScnVector& other) const {
    return std::equal(scns.begin(), scns.end(), other.scns.begin(), std::less_equal<>());
  }
  [[nodiscard]] Scn get_maximum() const { return *std::max_element(scns.begin(), scns.end()); }
  [[nodiscard]] Scn get_minimum(StreamIndex stream_count) const {
    return *std::min_element(scns.begin(), scns.begin() + stream_count);
  }
  friend bool operator==(const ScnVector&, const ScnVector&) = default;
};

}  // namespace redoguard

template <typename Tag, typename Integer>
struct fmt::formatter<redoguard::StrongInteger<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(redoguard::StrongInteger<Tag, Integer> integer, format_context& context) const {
    return fmt::formatter<Integer>::format(integer.value, context);
  }
};
