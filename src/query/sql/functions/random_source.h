#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace redoguard::sql {

using RandomBlock = std::array<uint64_t, 2>;

// From the cryptographic generator of the process. Thread-safe.
[[nodiscard]] RandomBlock generate_random_seed();

// Independent sequences of blocks that the seed determines, and that cannot be predicted without it. Each
// gen_random_uuid() of a statement has its own sequence, because a precomputation evaluates the calls in
// another order than an execution does.
class RandomSource {
 public:
  explicit RandomSource(RandomBlock seed = {}) : seed_(seed) {}

  [[nodiscard]] RandomBlock generate_block(size_t sequence_index = 0);

 private:
  RandomBlock seed_;
  std::vector<uint64_t> block_counts_;  // By sequence.
};

}  // namespace redoguard::sql
