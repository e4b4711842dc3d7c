#include "commands/bench/payment.h"

#include <cstring>

#include "commands/bench/random.h"

namespace redoguard::bench {

void generate_message(uint64_t seed, uint64_t payment_id, std::span<char> message) {
  Random random(scramble_bits(seed ^ scramble_bits(payment_id)));
  // Six random bits per character, from '0' to 'o'.
  const auto generate_characters = [&] {
    return (random.generate_bits() & 0x3f3f3f3f3f3f3f3f) + 0x3030303030303030;
  };
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= message.size(); offset += sizeof(uint64_t)) {
    const uint64_t characters = generate_characters();
    std::memcpy(message.data() + offset, &characters, sizeof(characters));
  }
  const uint64_t characters = generate_characters();
  if (offset < message.size()) std::memcpy(message.data() + offset, &characters, message.size() - offset);
}

ErrorClass classify_error(std::string_view sqlstate) {
  if (sqlstate == "40001" || sqlstate == "40P01") return ErrorClass::kConflict;
  if (sqlstate == "25006") return ErrorClass::kReadOnly;
  if (sqlstate == "23505") return ErrorClass::kDuplicateKey;
  if (sqlstate == "57P03" || sqlstate == "57014" || sqlstate == "72000" || sqlstate == "55000" ||
      sqlstate.starts_with("53")) {
    return ErrorClass::kRefusal;
  }
  if (sqlstate.empty() || sqlstate.starts_with("08") || sqlstate.starts_with("57P")) {
    return ErrorClass::kUnknownOutcome;
  }
  return ErrorClass::kUnexpected;
}

}  // namespace redoguard::bench
