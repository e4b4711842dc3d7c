#include "platform/encryption/cipher.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(CipherTest, DecryptsOnlyWhatWasEncryptedWithTheSameKeyAndContext) {
  const Cipher cipher("key");
  for (const Bytes plaintext : {"", "4111111111111111"}) {
    const Bytes message = cipher.encrypt_message(plaintext, "context");
    EXPECT_EQ(cipher.decrypt_message(message, "context"), plaintext);
    EXPECT_EQ(message.find("41111111"), Bytes::npos);
    EXPECT_NE(cipher.encrypt_message(plaintext, "context"), message);
    EXPECT_FALSE(cipher.decrypt_message(message, "other"));
    EXPECT_FALSE(Cipher("other").decrypt_message(message, "context"));
    for (size_t index = 0; index < message.size(); ++index) {
      Bytes changed = message;
      changed[index] ^= 1;
      EXPECT_FALSE(cipher.decrypt_message(changed, "context")) << index;
      EXPECT_FALSE(cipher.decrypt_message(message.substr(0, index), "context")) << index;
    }
  }
}

}  // namespace
}  // namespace redoguard
