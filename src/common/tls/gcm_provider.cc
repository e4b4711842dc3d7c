#include "common/tls/gcm_provider.h"

#ifdef __x86_64__
#define LINUX                  // Without it, the header omits the alignment of gcm_key_data.
#define NO_COMPAT_IMB_API_053  // Its old names, such as SHA1, are those of OpenSSL functions.
#include <intel-ipsec-mb.h>
#undef LINUX
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <algorithm>
#include <array>
#include <new>
#include <string_view>
#include <utility>

#include "common/base/prefetch.h"

namespace redoguard {
namespace {

constexpr size_t kGcmKeySize = 16;
constexpr size_t kGcmIvSize = 12;
constexpr size_t kGcmTagSize = 16;

struct GcmCipher {
  enum class Stage : uint8_t { kNeedsIv, kHasIv, kStarted };

  gcm_key_data key;
  gcm_context_data message;
  IMB_MGR* manager;  // Only its function pointers are used, so all threads share it.
  std::array<uint8_t, kGcmIvSize> iv;
  std::array<uint8_t, kGcmTagSize> tag;
  Stage stage;
  bool has_key;
  bool has_tag;  // The computed one of an encryption, or the expected one of a decryption.
  bool is_encrypting;
};

void* create_cipher(void* manager) {
  return new (std::nothrow) GcmCipher{.manager = static_cast<IMB_MGR*>(manager)};
}

void destroy_cipher(GcmCipher* cipher) {
  if (cipher != nullptr) OPENSSL_cleanse(cipher, sizeof(*cipher));
  delete cipher;
}

int set_cipher_parameters(GcmCipher* cipher, const OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (cipher->is_encrypting || parameter->data == nullptr || parameter->data_size != kGcmTagSize)
        return 0;
      std::copy_n(static_cast<const uint8_t*>(parameter->data), kGcmTagSize, cipher->tag.begin());
      cipher->has_tag = true;
    } else if (size_t size = 0; name != OSSL_CIPHER_PARAM_AEAD_IVLEN ||
                                OSSL_PARAM_get_size_t(parameter, &size) != 1 || size != kGcmIvSize) {
      return 0;
    }
  }
  return 1;
}

// With a nullptr `cipher`, for the algorithm.
int get_cipher_parameters(GcmCipher* cipher, OSSL_PARAM* parameter) {
  for (int result = 1; parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_IVLEN) {
      result = OSSL_PARAM_set_size_t(parameter, kGcmIvSize);
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      result = cipher != nullptr && cipher->is_encrypting && cipher->has_tag
                   ? OSSL_PARAM_set_octet_string(parameter, cipher->tag.data(), kGcmTagSize)
                   : 0;
    } else if (name == OSSL_CIPHER_PARAM_KEYLEN) {
      result = OSSL_PARAM_set_size_t(parameter, kGcmKeySize);
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN) {
      result = OSSL_PARAM_set_size_t(parameter, kGcmTagSize);
    } else if (name == OSSL_CIPHER_PARAM_MODE) {
      result = OSSL_PARAM_set_uint(parameter, EVP_CIPH_GCM_MODE);
    } else if (name == OSSL_CIPHER_PARAM_BLOCK_SIZE || name == OSSL_CIPHER_PARAM_AEAD ||
               name == OSSL_CIPHER_PARAM_CUSTOM_IV) {
      result = OSSL_PARAM_set_int(parameter, 1);
    }
    if (result != 1) return 0;
  }
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) { return get_cipher_parameters(nullptr, parameters); }

template <bool kIsEncrypting>
int initialize_cipher(GcmCipher* cipher, const uint8_t* key, size_t key_size, const uint8_t* iv,
                      size_t iv_size, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kGcmKeySize) || (iv != nullptr && iv_size != kGcmIvSize)) return 0;
  // A thread serves many connections, so the keys are rarely in the processor's cache.
  prefetch_bytes({reinterpret_cast<const char*>(cipher), sizeof(*cipher)});
  cipher->is_encrypting = kIsEncrypting;
  cipher->has_tag = false;
  cipher->stage = iv != nullptr ? GcmCipher::Stage::kHasIv : GcmCipher::Stage::kNeedsIv;
  if (iv != nullptr) std::copy_n(iv, kGcmIvSize, cipher->iv.begin());
  if (key != nullptr) IMB_AES128_GCM_PRE(cipher->manager, key, &cipher->key);
  cipher->has_key |= key != nullptr;
  return set_cipher_parameters(cipher, parameters);
}

// The library takes all associated data at the start of a message.
bool start_message(GcmCipher& cipher, const uint8_t* associated_data, size_t size) {
  if (!cipher.has_key || cipher.stage != GcmCipher::Stage::kHasIv) return false;
  IMB_AES128_GCM_INIT(cipher.manager, &cipher.key, &cipher.message, cipher.iv.data(), associated_data, size);
  cipher.stage = GcmCipher::Stage::kStarted;
  return true;
}

// Without `output`, `input` is the associated data.
int update_cipher(GcmCipher* cipher, uint8_t* output, size_t* output_size, size_t capacity,
                  const uint8_t* input, size_t size) {
  *output_size = size;
  if (output == nullptr) return start_message(*cipher, input, size) ? 1 : 0;
  if (cipher->stage != GcmCipher::Stage::kStarted || capacity < size) return 0;
  if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(cipher->manager, &cipher->key, &cipher->message, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(cipher->manager, &cipher->key, &cipher->message, output, input, size);
  }
  return 1;
}

int finish_message(GcmCipher* cipher, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  *output_size = 0;
  if (std::exchange(cipher->stage, GcmCipher::Stage::kNeedsIv) != GcmCipher::Stage::kStarted) return 0;
  if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(cipher->manager, &cipher->key, &cipher->message, cipher->tag.data(),
                                kGcmTagSize);
    cipher->has_tag = true;
    return 1;
  }
  std::array<uint8_t, kGcmTagSize> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(cipher->manager, &cipher->key, &cipher->message, tag.data(), kGcmTagSize);
  return std::exchange(cipher->has_tag, false) &&
                 CRYPTO_memcmp(tag.data(), cipher->tag.data(), kGcmTagSize) == 0
             ? 1
             : 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_algorithms(void* /*manager*/, int operation_id, int* is_uncacheable) {
  static const std::array kFunctions{
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_message),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms{OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6",
                                                     "provider=redoguard", kFunctions.data()},
                                      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

}  // namespace

int initialize_gcm_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                            const OSSL_DISPATCH** provider_functions, void** provider_context) {
  static const std::array kFunctions{
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_algorithms),
      make_dispatch_entry(OSSL_FUNC_PROVIDER_TEARDOWN, free_mb_mgr), OSSL_DISPATCH{}};
  IMB_MGR* manager = alloc_mb_mgr(0);
  if (manager == nullptr) return 0;
  init_mb_mgr_auto(manager, nullptr);
  if (imb_get_errno(manager) != 0) {
    free_mb_mgr(manager);
    return 0;
  }
  *provider_functions = kFunctions.data();
  *provider_context = manager;
  return 1;
}

}  // namespace redoguard
#endif
