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
using RedoOffset = StrongInteger<struct RedoOffsetTag>;  // Byte offset in one thread, across all epochs.
using Epoch = StrongInteger<struct EpochTag>;            // The first epoch is 1.
using PageId = StrongInteger<struct PageIdTag>;
using DatabaseId = StrongInteger<struct DatabaseIdTag>;
using InstanceId = StrongInteger<struct InstanceIdTag, uint32_t>;  // From 1 within a site; 0 is no instance.
using FencingToken = StrongInteger<struct FencingTokenTag>;        // Random; 0 is no token.

// Index of a redo thread, from 0. Instance n owns index n - 1; operators see it as thread n.
using ThreadIndex = uint32_t;

inline constexpr ThreadIndex kMaxThreadCount = 8;
inline constexpr Scn kMaxScn{std::numeric_limits<uint64_t>::max()};

[[nodiscard]] constexpr ThreadIndex get_own_thread(InstanceId instance) { return instance.value - 1; }

// One SCN per thread: a dependency vector or a durable vector. Entries past the thread count are 0.
struct ScnVector {
  std::array<Scn, kMaxThreadCount> scns{};

  [[nodiscard]] static ScnVector make_uniform(Scn scn, ThreadIndex thread_count) {
    ScnVector vector;
    std::fill_n(vector.scns.begin(), thread_count, scn);
    return vector;
  }
  Scn& operator[](ThreadIndex thread) { return scns[thread]; }
  const Scn& operator[](ThreadIndex thread) const { return scns[thread]; }
  void merge_from(const ScnVector& other) {
    for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
      scns[thread].value = std::max(scns[thread].value, other[thread].value);
    }
  }
  [[nodiscard]] bool is_covered_by(const ScnVector& other) const {
    return std::equal(scns.begin(), scns.end(), other.scns.begin(), std::less_equal<>());
  }
  [[nodiscard]] Scn get_maximum() const { return *std::max_element(scns.begin(), scns.end()); }
  [[nodiscard]] Scn get_minimum(ThreadIndex thread_count) const {
    return *std::min_element(scns.begin(), scns.begin() + thread_count);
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
