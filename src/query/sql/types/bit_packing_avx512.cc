#include "query/sql/types/bit_packing_avx512.h"

#ifdef __x86_64__
#include <immintrin.h>

namespace redoguard::sql {
namespace {

constexpr size_t kVectorSize = sizeof(__m512i);
constexpr __mmask64 kAllBytes = ~__mmask64{0};

// For each number of bits per code, the source indexes of a byte permutation. Eight codes fill the first
// `bit_count` bytes of a word.
struct Permutations {
  std::array<uint8_t, kVectorSize> from_words{};
  std::array<uint8_t, kVectorSize> to_words{};
  std::array<uint8_t, kVectorSize> bit_offsets{};  // Of each code in its word.
};

constexpr std::array<Permutations, 8> kPermutations = [] {
  std::array<Permutations, 8> permutations{};
  for (size_t bit_count = 1; bit_count < permutations.size(); ++bit_count) {
    for (size_t index = 0; index < kVectorSize; ++index) {
      permutations[bit_count].from_words[index] = index / bit_count * 8 + index % bit_count;
      permutations[bit_count].to_words[index] = index / 8 * bit_count + index % 8;
      permutations[bit_count].bit_offsets[index] = index % 8 * bit_count;
    }
  }
  return permutations;
}();

__mmask64 get_packed_mask(size_t bit_count) { return (__mmask64{1} << (8 * bit_count)) - 1; }

}  // namespace

size_t get_avx512_prefix_size(size_t size) {
  const bool is_supported = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512bw");
  return is_supported ? size / kVectorSize * kVectorSize : 0;
}

[[gnu::target("avx512vbmi,avx512bw")]] bool pack_with_avx512(ByteSpan bytes, const ByteTable& codes,
                                                             size_t bit_count, char* output) {
  const __m512i first_quarter = _mm512_loadu_si512(codes.data());
  const __m512i second_quarter = _mm512_loadu_si512(&codes[kVectorSize]);
  const __m512i third_quarter = _mm512_loadu_si512(&codes[2 * kVectorSize]);
  const __m512i fourth_quarter = _mm512_loadu_si512(&codes[3 * kVectorSize]);
  const __m512i from_words = _mm512_loadu_si512(kPermutations[bit_count].from_words.data());
  const __m512i byte_factors = _mm512_set1_epi16(static_cast<int16_t>(1U | 1U << (8 + bit_count)));
  const __m512i pair_factors = _mm512_set1_epi32(static_cast<int32_t>(1U | 1U << (16 + 2 * bit_count)));
  const __m512i lower_halves = _mm512_set1_epi64(0xffff'ffff);
  const __mmask64 packed_mask = get_packed_mask(bit_count);
  __m512i valid_bits = _mm512_set1_epi8(-1);
  for (size_t offset = 0; offset < bytes.size(); offset += kVectorSize, output += 8 * bit_count) {
    const __m512i input = _mm512_loadu_si512(&bytes[offset]);
    __m512i words = _mm512_mask_blend_epi8(_mm512_movepi8_mask(input),
                                           _mm512_permutex2var_epi8(first_quarter, input, second_quarter),
                                           _mm512_permutex2var_epi8(third_quarter, input, fourth_quarter));
    valid_bits &= words;
    words =
        _mm512_madd_epi16(_mm512_maddubs_epi16(byte_factors, words & _mm512_set1_epi8(0x7f)), pair_factors);
    words = (words & lower_halves) | (words & ~lower_halves) >> static_cast<int>(32 - 4 * bit_count);
    _mm512_mask_storeu_epi8(output, packed_mask, _mm512_maskz_permutexvar_epi8(kAllBytes, from_words, words));
  }
  return _mm512_movepi8_mask(valid_bits) == kAllBytes;
}

[[gnu::target("avx512vbmi,avx512bw")]] void unpack_with_avx512(const char* input, const ByteTable& bytes,
                                                               size_t bit_count, std::span<char> output) {
  const __m512i first_quarter = _mm512_loadu_si512(bytes.data());
  const __m512i second_quarter = _mm512_loadu_si512(&bytes[kVectorSize]);
  const __m512i to_words = _mm512_loadu_si512(kPermutations[bit_count].to_words.data());
  const __m512i bit_offsets = _mm512_loadu_si512(kPermutations[bit_count].bit_offsets.data());
  const __m512i code_mask = _mm512_set1_epi8(static_cast<char>((1U << bit_count) - 1));
  const __mmask64 packed_mask = get_packed_mask(bit_count);
  for (size_t offset = 0; offset < output.size(); offset += kVectorSize, input += 8 * bit_count) {
    const __m512i words =
        _mm512_maskz_permutexvar_epi8(kAllBytes, to_words, _mm512_maskz_loadu_epi8(packed_mask, input));
    const __m512i codes = _mm512_maskz_multishift_epi64_epi8(kAllBytes, bit_offsets, words) & code_mask;
    _mm512_storeu_si512(&output[offset], _mm512_permutex2var_epi8(first_quarter, codes, second_quarter));
  }
}

}  // namespace redoguard::sql

#else

#include "common/base/check.h"

namespace redoguard::sql {

size_t get_avx512_prefix_size(size_t /*size*/) { return 0; }

bool pack_with_avx512(ByteSpan bytes, const ByteTable& /*codes*/, size_t /*bit_count*/, char* /*output*/) {
  return bytes.empty();
}

void unpack_with_avx512(const char* /*input*/, const ByteTable& /*bytes*/, size_t /*bit_count*/,
                        std::span<char> output) {
  REDOGUARD_CHECK(output.empty());
}

}  // namespace redoguard::sql

#endif
