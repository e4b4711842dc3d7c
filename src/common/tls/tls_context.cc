#include "common/tls/tls_context.h"

#include <openssl/provider.h>

#include "common/base/check.h"
#include "common/tls/gcm_provider.h"

namespace redoguard {

OSSL_LIB_CTX* create_tls_library() {
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  REDOGUARD_CHECK(library != nullptr && OSSL_PROVIDER_load(library, "default") != nullptr);
#ifdef __x86_64__
  REDOGUARD_CHECK(OSSL_PROVIDER_add_builtin(library, "redoguard", initialize_gcm_provider) == 1 &&
                  OSSL_PROVIDER_load(library, "redoguard") != nullptr &&
                  EVP_set_default_properties(library, "?provider=redoguard") == 1);
#endif
  return library;
}

OSSL_LIB_CTX* get_tls_library() {
  static OSSL_LIB_CTX* const kLibrary = create_tls_library();
  return kLibrary;
}

SSL_CTX* create_openssl_context(const SSL_METHOD* method) {
  SSL_CTX* context = SSL_CTX_new_ex(get_tls_library(), nullptr, method);
  REDOGUARD_CHECK(
      context != nullptr &&
      SSL_CTX_set_ciphersuites(
          context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") == 1 &&
      SSL_CTX_set_cipher_list(context, "DEFAULT:!AES128+AESGCM") == 1);
  return context;
}

}  // namespace redoguard
