#include "query/sql/access/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <vector>

#include "common/base/check.h"
#include "query/sql/types/sql_error.h"

namespace redoguard {
namespace {

constexpr size_t kKeySize = SHA256_DIGEST_LENGTH;
constexpr size_t kSaltSize = 16;

const unsigned char* get_unsigned_data(ByteSpan bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_writable_data(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

Bytes compute_hmac(ByteSpan key, ByteSpan message) {
  Bytes result(kKeySize, '\0');
  REDOGUARD_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_unsigned_data(message),
                       message.size(), get_writable_data(result), nullptr) != nullptr);
  return result;
}

Bytes compute_hash(ByteSpan message) {
  Bytes result(kKeySize, '\0');
  REDOGUARD_CHECK(SHA256(get_unsigned_data(message), message.size(), get_writable_data(result)) != nullptr);
  return result;
}

[[noreturn]] void throw_malformed(std::string_view problem) {
  sql::throw_error(sql::sqlstate::kProtocolViolation, "malformed SCRAM message: {}", problem);
}

std::vector<std::string> split_attributes(std::string_view message) {
  return absl::StrSplit(absl::string_view(message.data(), message.size()), ',');
}

std::string get_attribute(const std::vector<std::string>& attributes, size_t index, std::string_view prefix) {
  if (index >= attributes.size() || !attributes[index].starts_with(prefix)) {
    throw_malformed(fmt::format(R"(expected attribute "{}")", prefix));
  }
  return attributes[index].substr(prefix.size());
}

}  // namespace

Bytes generate_random_bytes(size_t size) {
  Bytes bytes(size, '\0');
  REDOGUARD_CHECK(RAND_bytes(get_writable_data(bytes), static_cast<int>(size)) == 1);
  return bytes;
}

ScramVerifier ScramVerifier::derive_verifier(std::string_view password, ByteSpan salt) {
  Bytes salted_password(kKeySize, '\0');
  REDOGUARD_CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                                    get_unsigned_data(salt), static_cast<int>(salt.size()),
                                    kDefaultIterationCount, EVP_sha256(), kKeySize,
                                    get_writable_data(salted_password)) == 1);
  return {.salt = Bytes(salt),
          .stored_key = compute_hash(compute_hmac(salted_password, "Client Key")),
          .server_key = compute_hmac(salted_password, "Server Key")};
}

ScramVerifier ScramVerifier::make_mock_verifier(std::string_view user_name, ByteSpan secret) {
  // The derived key keeps a client from obtaining an HMAC under `secret`, which has other uses.
  return {.salt = compute_hmac(compute_hmac(secret, "Mock Salt Key"), user_name).substr(0, kSaltSize),
          .stored_key = generate_random_bytes(kKeySize),
          .server_key = generate_random_bytes(kKeySize)};
}

std::optional<ScramVerifier> ScramVerifier::parse_verifier(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  if (fields.size() != 5 || fields[0] != kScramMechanism ||
      !absl::SimpleAtoi(fields[1], &verifier.iteration_count) ||
      !absl::Base64Unescape(fields[2], &verifier.salt) ||
      !absl::Base64Unescape(fields[3], &verifier.stored_key) ||
      !absl::Base64Unescape(fields[4], &verifier.server_key) || verifier.stored_key.size() != kKeySize ||
      verifier.server_key.size() != kKeySize) {
    return std::nullopt;
  }
  return verifier;
}

std::string ScramVerifier::format_verifier() const {
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, iteration_count, absl::Base64Escape(salt),
                     absl::Base64Escape(stored_key), absl::Base64Escape(server_key));
}

std::string ScramExchange::process_first_message(std::string_view message) {
  // "y" means that the client supports channel binding and has seen that the server does not.
  const std::string header(message.substr(0, 3));
  if (header != "n,," && header != "y,,")
    throw_malformed("channel binding and authorization identity are not supported");
  channel_binding_ = absl::Base64Escape(header);
  message.remove_prefix(header.size());
  const std::vector<std::string> attributes = split_attributes(message);
  // The user name is that of the startup packet.
  get_attribute(attributes, 0, "n=");
  nonce_ = get_attribute(attributes, 1, "r=") + nonce_;
  std::string response =
      fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt), verifier_.iteration_count);
  transcript_ = fmt::format("{},{},", message, response);
  return response;
}

std::optional<std::string> ScramExchange::process_final_message(std::string_view message) const {
  const std::vector<std::string> attributes = split_attributes(message);
  if (get_attribute(attributes, 0, "c=") != channel_binding_) throw_malformed("unexpected channel binding");
  if (get_attribute(attributes, 1, "r=") != nonce_) throw_malformed("nonce does not match");
  Bytes client_key;
  if (!absl::Base64Unescape(get_attribute(attributes, attributes.size() - 1, "p="), &client_key) ||
      client_key.size() != kKeySize) {
    throw_malformed("invalid proof");
  }
  const std::string transcript = transcript_ + std::string(message.substr(0, message.rfind(',')));
  const Bytes client_signature = compute_hmac(verifier_.stored_key, transcript);
  for (size_t index = 0; index < kKeySize; ++index) {
    client_key[index] = static_cast<char>(client_key[index] ^ client_signature[index]);
  }
  if (CRYPTO_memcmp(compute_hash(client_key).data(), verifier_.stored_key.data(), kKeySize) != 0)
    return std::nullopt;
  return "v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, transcript));
}

}  // namespace redoguard
