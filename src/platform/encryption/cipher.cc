#include "platform/encryption/cipher.h"

#include <absl/strings/ascii.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "common/base/check.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

constexpr size_t kMinKeySize = 32;
// OpenSSL takes sizes of type int.
constexpr size_t kMaxUpdateSize = kGibibyte;

}  // namespace

Result<Cipher> Cipher::load_key(const std::filesystem::path& file) {
  return read_private_file(file).and_then([&](std::string key) -> Result<Cipher> {
    absl::StripAsciiWhitespace(&key);
    if (key.size() >= kMinKeySize) return Cipher(std::move(key));
    return make_error(ErrorCode::kInvalidArgument,
                      "the key in {} has {} bytes; expected at least {}, as from `openssl rand -hex 32`",
                      file.string(), key.size(), kMinKeySize);
  });
}

CipherSeal Cipher::encrypt_in_place(std::span<char> bytes, ByteSpan context) const {
  CipherSeal seal;
  REDOGUARD_CHECK(RAND_bytes(seal.salt.data(), seal.salt.size()) == 1 &&
                  transform_bytes(bytes, context, seal, true));
  return seal;
}

bool Cipher::decrypt_in_place(std::span<char> bytes, ByteSpan context, CipherSeal seal) const {
  return transform_bytes(bytes, context, seal, false);
}

Bytes Cipher::encrypt_message(ByteSpan plaintext, ByteSpan context) const {
  Bytes message = Bytes(sizeof(CipherSeal), '\0').append(plaintext);
  store_unaligned(message.data(), encrypt_in_place(std::span(message).subspan(sizeof(CipherSeal)), context));
  return message;
}

std::optional<Bytes> Cipher::decrypt_message(ByteSpan message, ByteSpan context) const {
  if (message.size() < sizeof(CipherSeal)) return std::nullopt;
  Bytes plaintext(message.substr(sizeof(CipherSeal)));
  if (!decrypt_in_place(plaintext, context, load_unaligned<CipherSeal>(message.data()))) return std::nullopt;
  return plaintext;
}

bool Cipher::transform_bytes(std::span<char> bytes, ByteSpan context, CipherSeal& seal, bool encrypts) const {
  std::array<unsigned char, 32> message_key{};
  const std::array<unsigned char, 12> nonce{};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  int size = 0;
  REDOGUARD_CHECK(HMAC(EVP_sha256(), key_.data(), key_.size(), seal.salt.data(), seal.salt.size(),
                       message_key.data(), nullptr) != nullptr &&
                  EVP_CipherInit_ex(state.get(), EVP_aes_256_gcm(), nullptr, message_key.data(), nonce.data(),
                                    encrypts ? 1 : 0) == 1 &&
                  EVP_CipherUpdate(state.get(), nullptr, &size,
                                   reinterpret_cast<const unsigned char*>(context.data()),
                                   context.size()) == 1);
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxUpdateSize) {
    auto* data = reinterpret_cast<unsigned char*>(bytes.data() + offset);
    REDOGUARD_CHECK(EVP_CipherUpdate(state.get(), data, &size, data,
                                     std::min(kMaxUpdateSize, bytes.size() - offset)) == 1);
  }
  const auto exchange_tag = [&](int operation) {
    return EVP_CIPHER_CTX_ctrl(state.get(), operation, seal.tag.size(), seal.tag.data()) == 1;
  };
  std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> unused_output{};
  return (encrypts || exchange_tag(EVP_CTRL_GCM_SET_TAG)) &&
         EVP_CipherFinal_ex(state.get(), unused_output.data(), &size) == 1 &&
         (!encrypts || exchange_tag(EVP_CTRL_GCM_GET_TAG));
}

}  // namespace redoguard
