#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <span>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace redoguard {

// What a decryption needs beside the key and the ciphertext. It is not secret.
struct CipherSeal {
  std::array<unsigned char, 16> salt{};
  std::array<unsigned char, 16> tag{};
};

// Thread-safe. `context` is authenticated with a message, and is not stored.
class Cipher {
 public:
  explicit Cipher(std::string key) : key_(std::move(key)) {}
  // The key is the text of `file`, without surrounding white space.
  [[nodiscard]] static Result<Cipher> load_key(const std::filesystem::path& file);

  [[nodiscard]] CipherSeal encrypt_in_place(std::span<char> bytes, ByteSpan context) const;
  // Returns false, and leaves garbage in `bytes`, if the key or any input differs from that of the
  // encryption.
  [[nodiscard]] bool decrypt_in_place(std::span<char> bytes, ByteSpan context, CipherSeal seal) const;

  // These keep the seal in front of the ciphertext.
  [[nodiscard]] Bytes encrypt_message(ByteSpan plaintext, ByteSpan context) const;
  [[nodiscard]] std::optional<Bytes> decrypt_message(ByteSpan message, ByteSpan context) const;

 private:
  [[nodiscard]] bool transform_bytes(std::span<char> bytes, ByteSpan context, CipherSeal& seal,
                                     bool encrypts) const;

  std::string key_;
};

}  // namespace redoguard
