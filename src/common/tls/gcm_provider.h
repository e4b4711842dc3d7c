#pragma once

#include <openssl/core.h>

namespace redoguard {

// The OSSL_provider_init_fn of a provider with only AES-128-GCM, as TLS 1.3 uses it. It exists on x86-64.
int initialize_gcm_provider(const OSSL_CORE_HANDLE* core, const OSSL_DISPATCH* core_functions,
                            const OSSL_DISPATCH** provider_functions, void** provider_context);

}  // namespace redoguard
