#include "query/sql/functions/random_source.h"

#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/base/bytes.h"
#include "common/base/check.h"

namespace redoguard::sql {

RandomBlock generate_random_seed() {
  RandomBlock seed{};
  REDOGUARD_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(seed.data()), sizeof(seed)) == 1);
  return seed;
}

RandomBlock RandomSource::generate_block(size_t sequence_index) {
  if (sequence_index >= block_counts_.size()) block_counts_.resize(sequence_index + 1);
  const std::array<uint64_t, 4> input{seed_[0], seed_[1], sequence_index, block_counts_[sequence_index]++};
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), sizeof(input), hash.data());
  return load_unaligned<RandomBlock>(get_object_bytes(hash).data());
}

}  // namespace redoguard::sql
