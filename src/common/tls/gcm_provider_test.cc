#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <random>

#include "common/tls/tls_context.h"

namespace redoguard {
namespace {

using Octets = std::vector<uint8_t>;

struct GcmMessage {
  Octets iv;
  Octets associated_data;
  Octets data;
  Octets tag = Octets(16);
};

// One key and direction, with the calls of OpenSSL's TLS 1.3 record layer.
class RecordCipher {
 public:
  RecordCipher(OSSL_LIB_CTX* library, const Octets& key, bool is_encrypting)
      : cipher_(EVP_CIPHER_fetch(library, "AES-128-GCM", nullptr), EVP_CIPHER_free),
        direction_(is_encrypting ? 1 : 0) {
    EXPECT_EQ(EVP_CipherInit_ex(context_.get(), cipher_.get(), nullptr, key.data(), nullptr, direction_), 1);
  }

  // An empty `iv` or `tag` is not set.
  [[nodiscard]] bool process_message(GcmMessage& message) {
    EVP_CIPHER_CTX* context = context_.get();
    uint8_t* data = message.data.data();
    int size = 0;
    return (message.iv.empty() ||
            EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, message.iv.data(), direction_) == 1) &&
           (direction_ == 1 || message.tag.empty() || transfer_tag(EVP_CTRL_AEAD_SET_TAG, message)) &&
           EVP_CipherUpdate(context, nullptr, &size, message.associated_data.data(),
                            static_cast<int>(message.associated_data.size())) == 1 &&
           EVP_CipherUpdate(context, data, &size, data, static_cast<int>(message.data.size())) == 1 &&
           EVP_CipherFinal_ex(context, data + size, &size) == 1 &&
           (direction_ == 0 || transfer_tag(EVP_CTRL_AEAD_GET_TAG, message));
  }

  [[nodiscard]] std::string_view get_provider_name() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get()));
  }

 private:
  bool transfer_tag(int command, GcmMessage& message) {
    return EVP_CIPHER_CTX_ctrl(context_.get(), command, static_cast<int>(message.tag.size()),
                               message.tag.data()) == 1;
  }

  std::shared_ptr<EVP_CIPHER> cipher_;
  std::shared_ptr<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  int direction_;
};

class GcmProviderTest : public testing::Test {
 protected:
  Octets generate_octets(size_t size) {
    Octets octets(size);
    for (uint8_t& octet : octets) octet = random_();
    return octets;
  }
  GcmMessage generate_message(size_t size) {
    return {generate_octets(12), generate_octets(5), generate_octets(size)};
  }

  std::mt19937 random_;
  const Octets key_ = generate_octets(16);
  RecordCipher encryption_{get_tls_library(), key_, true};
  RecordCipher decryption_{get_tls_library(), key_, false};
};

TEST_F(GcmProviderTest, AgreesWithTheDefaultProvider) {
  RecordCipher reference(nullptr, key_, true);
  EXPECT_EQ(reference.get_provider_name(), "default");
#ifdef __x86_64__
  EXPECT_EQ(encryption_.get_provider_name(), "redoguard");
#endif
  for (size_t size = 1; size < 17'000; size += size < 2000 ? 1 : 97) {
    const GcmMessage plaintext = generate_message(size);
    GcmMessage message = plaintext;
    GcmMessage expected = plaintext;
    ASSERT_TRUE(encryption_.process_message(message) && reference.process_message(expected));
    ASSERT_TRUE(message.data == expected.data && message.tag == expected.tag) << size;
    ASSERT_TRUE(decryption_.process_message(message));
    ASSERT_EQ(message.data, plaintext.data);
  }
}

TEST_F(GcmProviderTest, RejectsEveryChangedByte) {
  GcmMessage message = generate_message(300);
  ASSERT_TRUE(encryption_.process_message(message));
  for (const auto field :
       {&GcmMessage::iv, &GcmMessage::associated_data, &GcmMessage::data, &GcmMessage::tag}) {
    for (size_t index = 0; index < (message.*field).size(); ++index) {
      GcmMessage changed = message;
      (changed.*field)[index] ^= 1 << index % 8;
      EXPECT_FALSE(decryption_.process_message(changed)) << index;
    }
  }
  EXPECT_TRUE(decryption_.process_message(message));
}

#ifdef __x86_64__
TEST_F(GcmProviderTest, NeedsAnIvAndAWholeTagForEachMessage) {
  GcmMessage message = generate_message(30);
  ASSERT_TRUE(encryption_.process_message(message));
  for (const size_t tag_size : {16, 0, 8}) {
    GcmMessage copy = message;
    copy.tag.resize(tag_size);
    EXPECT_EQ(decryption_.process_message(copy), tag_size == 16);
  }
  message.iv.clear();
  EXPECT_FALSE(encryption_.process_message(message));
}
#endif

}  // namespace
}  // namespace redoguard
