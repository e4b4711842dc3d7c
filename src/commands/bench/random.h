#pragma once

#include <cstdint>

namespace redoguard::bench {

// The wyrand generator: one multiplication per 64 bits, which matters at 600 MB/s of message text.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate_bits() {
    state_ += 0xa0761d6478bd642f;
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }
  // In [0, limit).
  uint64_t generate_below(uint64_t limit) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(generate_bits()) * limit) >> 64);
  }
  // In [0, 1).
  double generate_fraction() { return static_cast<double>(generate_bits() >> 11) * 0x1.0p-53; }

 private:
  uint64_t state_;
};

// A bijection on 64-bit values that scatters consecutive inputs; it is its own inverse up to the multiplier.
constexpr uint64_t permute_bits(uint64_t value, uint64_t multiplier) {
  value ^= value >> 32;
  value *= multiplier;
  value ^= value >> 32;
  value *= multiplier;
  return value ^ (value >> 32);
}
constexpr uint64_t scramble_bits(uint64_t value) { return permute_bits(value, 0xd6e8feb86659fd93); }
constexpr uint64_t unscramble_bits(uint64_t value) { return permute_bits(value, 0xcfee444d8b59a89b); }
static_assert(unscramble_bits(scramble_bits(0x0123456789abcdef)) == 0x0123456789abcdef);

}  // namespace redoguard::bench
