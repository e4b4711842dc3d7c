#pragma once

#include <openssl/ssl.h>

namespace redoguard {

// Like OSSL_LIB_CTX_new, with the fastest implementation of each cipher. Never nullptr.
[[nodiscard]] OSSL_LIB_CTX* create_tls_library();

// Like SSL_CTX_new, with the fastest implementation of each cipher, and AES-128 first in TLS 1.3. Never
// nullptr.
[[nodiscard]] SSL_CTX* create_openssl_context(const SSL_METHOD* method);

// The library context of those contexts.
[[nodiscard]] OSSL_LIB_CTX* get_tls_library();

}  // namespace redoguard
