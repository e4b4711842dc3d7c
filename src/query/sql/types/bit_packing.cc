#include "query/sql/types/bit_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "query/sql/types/bit_packing_avx512.h"

namespace redoguard::sql {
namespace {

using ByteVector [[gnu::vector_size(16)]] = uint8_t;
using SignedByteVector [[gnu::vector_size(16)]] = int8_t;
using WordVector [[gnu::vector_size(16)]] = uint64_t;
using ByteCounts = std::array<uint16_t, 256>;

constexpr size_t kMaxBitCount = 7;
constexpr uint8_t kHighBit = 1 << kMaxBitCount;
constexpr size_t kGroupSize = sizeof(ByteVector);
constexpr size_t kMinTailSize = 2;  // The padding of base64 would need a 65th code.
// Ordinary text is rejected after the first sample. The second one spans the rest of the value.
constexpr size_t kFirstSampleSize = 256;
constexpr size_t kMinSecondSampleSize = 512;
// From this size on, a frame and the excess of its last store fit into the size of the value.
constexpr size_t kMinValueSize = 512;
// The lowest bit and the lower half of each lane of 2, 4 and 8 bytes.
constexpr std::array<uint64_t, 3> kLaneStarts = {0x0001'0001'0001'0001, 0x0000'0001'0000'0001, 1};
constexpr std::array<uint64_t, 3> kLowerHalves = {0x00ff'00ff'00ff'00ff, 0x0000'ffff'0000'ffff, 0xffff'ffff};

struct ByteRange {
  uint8_t first = 0;
  uint8_t size = 0;
};

struct PackedHeader {
  uint8_t bit_count = 0;
  std::array<ByteRange, 5> ranges;  // Enough for each variant of base64. Unused ones are empty, and last.
};
static_assert(sizeof(PackedHeader) == 11);

// A ByteRange and the code of its first byte, in every lane.
struct RangeVectors {
  ByteVector first;
  ByteVector size;
  ByteVector first_code;
};

class Alphabet {
 public:
  explicit Alphabet(const PackedHeader& header) {
    ByteVector first_code{};
    for (const auto [first, size] : header.ranges) {
      if (size != 0) ranges_[range_count_++] = {ByteVector{} + first, ByteVector{} + size, first_code};
      first_code += size;
    }
  }

  // Each result is the code plus kHighBit, or 0 for a byte without a code.
  [[nodiscard]] ByteVector encode_bytes(ByteVector bytes) const {
    ByteVector codes{};
    for (const RangeVectors& range : std::span(ranges_).first(range_count_)) {
      // With kHighBit inverted, a signed comparison has the result of an unsigned one, which SSE2 lacks.
      const ByteVector offsets = (bytes ^ kHighBit) - range.first;
      codes |= compare_less(offsets, range.size ^ kHighBit) & (offsets + range.first_code);
    }
    return codes;
  }

  [[nodiscard]] ByteVector decode_bytes(ByteVector codes) const {
    ByteVector bytes = codes;
    ByteVector previous_end{};
    for (const RangeVectors& range : std::span(ranges_).first(range_count_)) {
      bytes += ~compare_less(codes, range.first_code) & (range.first - previous_end);
      previous_end = range.first + range.size;
    }
    return bytes;
  }

 private:
  static ByteVector compare_less(ByteVector left, ByteVector right) {
    return std::bit_cast<ByteVector>(std::bit_cast<SignedByteVector>(left) <
                                     std::bit_cast<SignedByteVector>(right));
  }

  std::array<RangeVectors, PackedHeader().ranges.size()> ranges_{};
  size_t range_count_ = 0;
};

// The results of `convert_bytes`, which takes and returns a ByteVector, for the first `size` byte values.
template <typename ConvertBytes>
ByteTable make_byte_table(size_t size, ConvertBytes convert_bytes) {
  ByteTable table{};
  ByteVector values{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  for (size_t offset = 0; offset < size; offset += kGroupSize, values += uint8_t{kGroupSize}) {
    const ByteVector results = convert_bytes(values);
    std::memcpy(&table[offset], &results, sizeof(results));
  }
  return table;
}

size_t get_groups_size(size_t value_size) { return (value_size - kMinTailSize) / kGroupSize * kGroupSize; }

// Adds evenly spaced groups to `counts`, and returns their size, which is below twice `min_sample_size`.
size_t count_sample(ByteSpan groups, size_t min_sample_size, ByteCounts& counts) {
  const size_t stride = std::max<size_t>(groups.size() / min_sample_size, 1) * kGroupSize;
  size_t counted_size = 0;
  for (size_t offset = 0; offset < groups.size(); offset += stride, counted_size += kGroupSize) {
#pragma GCC unroll 16
    for (size_t index = 0; index < kGroupSize; ++index)
      ++counts[static_cast<uint8_t>(groups[offset + index])];
  }
  return counted_size;
}

// Returns 0 if codes of varying width would probably be shorter. `size` is the sum of `counts`.
uint8_t select_bit_count(const ByteCounts& counts, size_t size) {
  constexpr double kMaxExcessCollisionRate = 1.0 / 24;
  uint32_t symbol_count = 0;
  uint32_t square_sum = 0;
  for (const uint32_t count : counts) {
    symbol_count += count != 0 ? 1 : 0;
    square_sum += count * count;
  }
  const size_t bit_count = std::bit_width(symbol_count - 1);
  const double mean_count = static_cast<double>(size) / (1U << bit_count);
  // For uniformly random codes, its expected value is 1 + 1 / mean_count.
  const double collision_rate = square_sum / static_cast<double>(size) / mean_count;
  const bool is_uniform = collision_rate <= 1 + 1.5 / mean_count + kMaxExcessCollisionRate;
  return is_uniform && bit_count <= kMaxBitCount ? bit_count : 0;
}

// Returns false if the counted bytes form too many ranges.
bool assign_ranges(const ByteCounts& counts, PackedHeader& header) {
  size_t range_count = 0;
  for (size_t value = 0; value < counts.size(); ++value) {
    if (counts[value] == 0) continue;
    if (range_count == header.ranges.size()) return false;
    const size_t first = value;
    while (value < counts.size() && counts[value] != 0) ++value;
    header.ranges[range_count++] = {static_cast<uint8_t>(first), static_cast<uint8_t>(value - first)};
  }
  return true;
}

// Compares only the sequences that start with the first byte of `bytes`. A repeat that is long enough to
// matter contains that byte.
bool has_repeated_sequence(ByteSpan bytes, size_t bit_count) {
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  constexpr size_t kMaxHashCount = 16384;
  constexpr size_t kMinDistance = 32;
  std::vector<uint64_t> hashes(std::bit_ceil(std::min(2 * (bytes.size() >> bit_count), kMaxHashCount)));
  const ByteSpan starts = bytes.substr(0, bytes.size() - sizeof(WordVector));
  for (size_t offset = 0; offset != ByteSpan::npos; offset = starts.find(bytes[0], offset + kMinDistance)) {
    const auto words = load_unaligned<WordVector>(bytes.data() + offset);
    const uint64_t hash = (words[0] * kMultiplier + words[1]) * kMultiplier;
    if (std::exchange(hashes[(hash >> 48) & (hashes.size() - 1)], hash) == hash) return true;
  }
  return false;
}

}  // namespace

std::optional<ByteSpan> pack_bits(ByteSpan bytes, char* buffer) {
  if (bytes.size() < kMinValueSize) return std::nullopt;
  const ByteSpan groups = bytes.substr(0, get_groups_size(bytes.size()));
  ByteCounts counts{};
  size_t sample_size = count_sample(groups.substr(0, kFirstSampleSize), kFirstSampleSize, counts);
  if (select_bit_count(counts, sample_size) == 0) return std::nullopt;
  sample_size += count_sample(groups.substr(kFirstSampleSize), kMinSecondSampleSize, counts);
  PackedHeader header{select_bit_count(counts, sample_size)};
  const size_t bit_count = header.bit_count;
  if (bit_count == 0 || !assign_ranges(counts, header) || has_repeated_sequence(groups, bit_count))
    return std::nullopt;

  const Alphabet alphabet(header);
  char* end = buffer + get_object_bytes(header).copy(buffer, sizeof(header));
  const size_t prefix_size = get_avx512_prefix_size(groups.size());
  if (prefix_size != 0) {
    const ByteTable codes =
        make_byte_table(256, [&](ByteVector values) { return alphabet.encode_bytes(values); });
    if (!pack_with_avx512(groups.substr(0, prefix_size), codes, bit_count, end)) return std::nullopt;
    end += prefix_size / 8 * bit_count;
  }
  WordVector invalid_bits{};
  for (size_t offset = prefix_size; offset < groups.size(); offset += kGroupSize) {
    auto words = std::bit_cast<WordVector>(
        alphabet.encode_bytes(load_unaligned<ByteVector>(&groups[offset])) ^ kHighBit);
    invalid_bits |= words;
#pragma GCC unroll 3
    for (size_t level = 0; level < kLaneStarts.size(); ++level) {
      const uint64_t lower_halves = kLowerHalves[level];
      words = (words & lower_halves) | (words & ~lower_halves) >> ((8 - bit_count) << level);
    }
    for (const uint64_t word : {words[0], words[1]})
      std::memcpy(std::exchange(end, end + bit_count), &word, sizeof(word));
  }
  // The samples have missed a byte.
  if (((invalid_bits[0] | invalid_bits[1]) & 0x8080'8080'8080'8080) != 0) return std::nullopt;
  end += bytes.copy(end, bytes.size() - groups.size(), groups.size());
  return ByteSpan(buffer, end);
}

bool is_packed_frame(ByteSpan frame) {
  return frame.size() >= sizeof(PackedHeader) && frame[0] != 0 &&
         static_cast<uint8_t>(frame[0]) <= kMaxBitCount;
}

bool unpack_bits(ByteSpan frame, std::span<char> output) {
  if (!is_packed_frame(frame) || output.size() < kMinValueSize) return false;
  const auto header = load_unaligned<PackedHeader>(frame.data());
  frame.remove_prefix(sizeof(header));
  const size_t bit_count = header.bit_count;
  const size_t groups_size = get_groups_size(output.size());
  if (frame.size() != output.size() - groups_size / 8 * (8 - bit_count)) return false;
  const Alphabet alphabet(header);
  const size_t prefix_size = get_avx512_prefix_size(groups_size);
  if (prefix_size != 0) {
    const ByteTable bytes = make_byte_table(size_t{1} << bit_count,
                                            [&](ByteVector codes) { return alphabet.decode_bytes(codes); });
    unpack_with_avx512(frame.data(), bytes, bit_count, output.first(prefix_size));
    frame.remove_prefix(prefix_size / 8 * bit_count);
  }
  for (size_t offset = prefix_size; offset < groups_size; offset += kGroupSize) {
    frame.remove_prefix(2 * bit_count);
    // Each load ends with its codes, so that it stays inside the frame.
    const char* last_word = frame.data() - sizeof(uint64_t);
    WordVector words{load_unaligned<uint64_t>(last_word - bit_count), load_unaligned<uint64_t>(last_word)};
    words >>= 8 * (8 - bit_count);
#pragma GCC unroll 3
    for (size_t level = kLaneStarts.size(); level-- > 0;) {
      const uint64_t first_codes = kLaneStarts[level] * ((uint64_t{1} << (bit_count << level)) - 1);
      words = (words & first_codes) | (words & ~first_codes) << ((8 - bit_count) << level);
    }
    const ByteVector bytes = alphabet.decode_bytes(std::bit_cast<ByteVector>(words));
    std::memcpy(&output[offset], &bytes, sizeof(bytes));
  }
  frame.copy(&output[groups_size], frame.size());
  return true;
}

}  // namespace redoguard::sql
