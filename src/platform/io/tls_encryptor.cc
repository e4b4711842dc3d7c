#include "platform/io/tls_encryptor.h"

#include <openssl/ssl.h>

namespace redoguard {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kBatchSize = 256 * kKibibyte;
// TLS 1.3 allows 2^24.5 records per AES-GCM key, and OpenSSL never updates a key by itself. This limit is low
// enough that a message of 40 MiB, as in the tests, crosses an update.
constexpr uint64_t kRecordsPerKey = 2048;

}  // namespace

TlsEncryptor::TlsEncryptor(SSL* session) : session_(session) { SSL_set0_wbio(session, BIO_new(BIO_s_mem())); }

ByteSpan TlsEncryptor::encrypt_chunks(const std::deque<SharedBytes>& chunks, size_t& plaintext_size) {
  plaintext_size = 0;
  for (auto chunk = chunks.begin(); chunk != chunks.end() && plaintext_size < kBatchSize; ++chunk) {
    ByteSpan remainder = chunk->get_span().substr(0, kBatchSize - plaintext_size);
    plaintext_size += remainder.size();
    while (!remainder.empty()) {
      const ByteSpan piece = remainder.substr(0, kRecordSize - partial_record_.size());
      remainder.remove_prefix(piece.size());
      const ByteSpan record = piece.size() == kRecordSize ? piece : ByteSpan(partial_record_.append(piece));
      if (record.size() == kRecordSize && !write_record(record)) return {};
    }
  }
  if (!partial_record_.empty() && !write_record(partial_record_)) return {};
  BIO* output = SSL_get_wbio(session_);
  const size_t size = BIO_ctrl_pending(output);
  ciphertext_.resize(std::max(ciphertext_.size(), size));
  if (BIO_read(output, ciphertext_.data(), static_cast<int>(size)) != static_cast<int>(size)) return {};
  return {ciphertext_.data(), size};
}

bool TlsEncryptor::write_record(ByteSpan plaintext) {
  if (++record_count_ % kRecordsPerKey == 0 && SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    return false;
  }
  const int size = static_cast<int>(plaintext.size());
  const bool is_written = SSL_write(session_, plaintext.data(), size) == size;
  partial_record_.clear();
  return is_written;
}

}  // namespace redoguard
