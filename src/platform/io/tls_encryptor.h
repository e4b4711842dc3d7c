#pragma once

#include <openssl/types.h>

#include <deque>

#include "common/base/bytes.h"

namespace redoguard {

// Takes over the output of an established TLS session, so that many full records go into one socket write.
// asio::ssl::stream makes a record and a system call for each buffer.
class TlsEncryptor {
 public:
  explicit TlsEncryptor(SSL* session);

  // Encrypts the first `plaintext_size` bytes of `chunks`, a size that it chooses. The result is valid until
  // the next call, and empty if the session has failed.
  [[nodiscard]] ByteSpan encrypt_chunks(const std::deque<SharedBytes>& chunks, size_t& plaintext_size);

 private:
  [[nodiscard]] bool write_record(ByteSpan plaintext);

  SSL* session_;
  uint64_t record_count_ = 0;
  Bytes partial_record_;
  Bytes ciphertext_;
};

}  // namespace redoguard
