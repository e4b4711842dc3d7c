#pragma once

#include <openssl/types.h>

#include "commands/bench/connection.h"

namespace redoguard::bench {

// The byte stream of an idle connection that libpq has opened, authenticated and possibly encrypted. libpq
// only closes it afterwards. Callers share their buffers between streams, so that those stay in the CPU
// cache; a stream stores only the bytes that a call leaves over.
class WireStream {
 public:
  explicit WireStream(Connection connection);

  [[nodiscard]] int get_socket() const { return socket_; }
  // The socket of a failed stream is readable, so an event loop notices a failure of send_bytes too.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool has_unsent_output() const { return !unsent_output_.empty(); }

  // The other connections of the thread evict this state from the processor's cache.
  void prefetch_tls_state() const;
  void send_bytes(std::string_view bytes);
  void flush_output();
  // The bytes given to keep_input, followed by those that have arrived. Valid until `buffer` changes.
  [[nodiscard]] std::string_view receive_bytes(std::string& buffer);
  void keep_input(std::string_view bytes) { kept_input_ = bytes; }
  void fail_stream();

 private:
  // Both return the number of bytes transferred: 0 if the call would block or has failed.
  size_t write_socket(std::string_view bytes);
  size_t read_socket(std::span<char> buffer);
  size_t check_socket_result(ssize_t result);
  size_t check_tls_result(int result);

  Connection connection_;
  SSL* tls_;  // Null without encryption.
  size_t tls_size_ = 0;
  int socket_;
  bool has_failed_ = false;
  std::string unsent_output_;
  std::string kept_input_;
};

}  // namespace redoguard::bench
