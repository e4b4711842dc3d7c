#pragma once

#include <openssl/types.h>
#include <sys/types.h>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace redoguard {

// TLS on a non-blocking socket. It reads the socket itself, and collects its output for the caller, who
// writes many records with one system call.
class TlsSession {
 public:
  TlsSession(SSL_CTX* context, int descriptor, bool is_server);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Returns whether the handshake is complete. Otherwise it needs more input.
  [[nodiscard]] Result<bool> continue_handshake();
  // Returns the size that was read, which is 0 if more input is needed.
  [[nodiscard]] Result<size_t> read_bytes(std::span<char> buffer);
  // Whether read_bytes may have a result although the socket has no input.
  [[nodiscard]] bool has_buffered_input() const;
  // Encrypts at most `max_size` bytes of `pieces`, and returns how many.
  [[nodiscard]] Result<size_t> encrypt_pieces(std::span<const ByteSpan> pieces, size_t max_size);

  [[nodiscard]] ByteSpan get_output() const { return ByteSpan(output_).substr(output_offset_); }
  void consume_output(size_t size);

 private:
  [[nodiscard]] BIO* create_input_bio();
  // Has the result of recv, and keeps further bytes of the socket in input_.
  [[nodiscard]] ssize_t read_ciphertext(std::span<char> buffer);
  [[nodiscard]] bool write_record(ByteSpan plaintext);
  // `result` is that of a failed OpenSSL call. Succeeds if the call only needs more input.
  [[nodiscard]] Result<> check_failure(int result) const;

  SSL* session_;
  int descriptor_;
  std::unique_ptr<char[]> input_buffer_;
  ByteSpan input_;  // The part of input_buffer_ that OpenSSL has not read.
  uint64_t record_count_ = 0;
  Bytes partial_record_;  // From kPartialRecordOffset on.
  Bytes output_;
  size_t output_offset_ = 0;
};

}  // namespace redoguard
