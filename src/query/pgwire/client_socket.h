#pragma once

#include <openssl/types.h>

#include <atomic>
#include <filesystem>
#include <memory>

#include "common/base/result.h"
#include "common/fiber/scheduler.h"

namespace redoguard {

struct TlsDeleter {
  void operator()(SSL_CTX* context) const;
  void operator()(SSL* connection) const;
};
using TlsContext = std::unique_ptr<SSL_CTX, TlsDeleter>;

[[nodiscard]] Result<TlsContext> create_tls_context(const std::filesystem::path& certificate_file,
                                                    const std::filesystem::path& key_file);

// The connection to one client, with or without TLS, used by one fiber. Methods throw ConnectionClosed when
// the peer has gone or a timeout has passed. The thread must block SIGPIPE.
class ClientSocket {
 public:
  explicit ClientSocket(OwnedDescriptor descriptor) : socket_(std::move(descriptor)) {}
  ~ClientSocket();

  // Does not wait. Returns 0 if no data is available; the fiber is woken when that changes.
  [[nodiscard]] size_t receive_bytes(char* buffer, size_t capacity);
  // Waits until all of `bytes` are written. `stall_timeout` limits each period without progress.
  void send_bytes(ByteSpan bytes, Duration stall_timeout);
  void start_tls(SSL_CTX& context, uint64_t records_per_key, TimePoint deadline);
  // Thread-safe. From now on a method throws instead of waiting for the client.
  void refuse_waits() { refuses_waits_ = true; }

  void prefetch_tls_state() const;

  [[nodiscard]] bool is_encrypted() const { return tls_ != nullptr; }
  [[nodiscard]] bool is_closed_by_peer() const { return socket_.is_closed_by_peer; }

 private:
  void wait_until_deadline(TimePoint deadline, TimePoint retry_time = kNoDeadline) const;
  void send_to_socket(ByteSpan bytes, Duration stall_timeout);
  // These two do not wait. They return 0 if the socket is not ready, and nullopt if it is closed.
  [[nodiscard]] std::optional<size_t> read_socket(char* buffer, size_t capacity);
  [[nodiscard]] std::optional<size_t> write_socket(ByteSpan bytes);
  // Through which OpenSSL reads the socket and appends to `tls_output_`.
  [[nodiscard]] BIO* create_bio();
  // Returns the size of the prefix of `bytes` that it has taken.
  size_t encrypt_record(ByteSpan bytes, Duration stall_timeout);
  void send_tls_output(Duration stall_timeout);
  void update_keys_if_due();
  // Throws unless the TLS call that returned `result` only has to wait for input.
  void check_tls_result(int result);

  PolledSocket socket_;
  std::atomic<bool> refuses_waits_ = false;
  Bytes tls_output_;  // Records that have not been sent.
  std::unique_ptr<SSL, TlsDeleter> tls_;
  size_t tls_size_ = 0;  // Of the opaque object.
  const BIO* bio_ = nullptr;
  uint64_t records_per_key_ = 0;
  // An upper bound for both directions since the last key update: a read or write handles at most one record.
  uint64_t record_count_ = 0;
};

}  // namespace redoguard
