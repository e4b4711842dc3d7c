#pragma once

// The server side of SCRAM-SHA-256 (RFC 5802, RFC 7677), without channel binding.

#include <optional>

#include "common/base/bytes.h"

namespace redoguard {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";

[[nodiscard]] Bytes generate_random_bytes(size_t size);

struct ScramVerifier {
  static constexpr uint32_t kDefaultIterationCount = 4096;

  [[nodiscard]] static ScramVerifier derive_verifier(std::string_view password, ByteSpan salt);
  // For a user who does not exist: no password matches, and the salt is the same in every attempt.
  [[nodiscard]] static ScramVerifier make_mock_verifier(std::string_view user_name, ByteSpan secret);
  // PostgreSQL's format: SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY.
  [[nodiscard]] static std::optional<ScramVerifier> parse_verifier(std::string_view text);
  [[nodiscard]] std::string format_verifier() const;

  uint32_t iteration_count = kDefaultIterationCount;
  Bytes salt;
  Bytes stored_key;
  Bytes server_key;
};

// One authentication. Methods throw 08P01 for a malformed message.
class ScramExchange {
 public:
  // `server_nonce` is printable and has no comma.
  ScramExchange(ScramVerifier verifier, std::string server_nonce)
      : verifier_(std::move(verifier)), nonce_(std::move(server_nonce)) {}

  // Returns the server-first-message.
  [[nodiscard]] std::string process_first_message(std::string_view message);
  // Returns the server-final-message, or nullopt if the password is wrong.
  [[nodiscard]] std::optional<std::string> process_final_message(std::string_view message) const;

 private:
  ScramVerifier verifier_;
  std::string nonce_;
  std::string channel_binding_;
  std::string transcript_;
};

}  // namespace redoguard
