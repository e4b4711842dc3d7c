#include "platform/io/loaded_credentials.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <openssl/hmac.h>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

constexpr size_t kMinSecretSize = 32;
constexpr size_t kDigestTextSize = 12;

std::string format_digest(const Digest& digest) {
  return absl::BytesToHexString(std::string(get_object_bytes(digest)));
}

Result<> read_node_files(const CredentialFiles& files, const std::string& authorities,
                         LoadedCredentials& credentials) {
  auto secrets = read_secrets(files.cluster_secret);
  if (!secrets && secrets.error().code == ErrorCode::kNotFound) {
    secrets.error().message += "; run `redoguard init --credentials-only` once and copy its directory here";
  }
  if (!secrets) return tl::unexpected(secrets.error());
  const auto key = read_private_file(files.key);
  if (!key) return tl::unexpected(key.error());
  const auto certificate = read_small_file(files.certificate);
  if (!certificate) return tl::unexpected(certificate.error());
  for (asio::ssl::context* context : {&credentials.tls_context, &credentials.backup_server_context}) {
    context->use_certificate_chain(asio::buffer(*certificate));
    context->use_private_key(asio::buffer(*key), asio::ssl::context::pem);
  }
  credentials.cluster_secrets = *secrets;
  credentials.backup_secrets = derive_backup_secrets(*secrets);
  credentials.digest = format_digest(compute_hmac(absl::StrJoin(*secrets, "\n"), authorities + *certificate))
                           .substr(0, kDigestTextSize);
  return {};
}

// A process whose own certificate is not trusted could open no connection to another machine.
Result<> check_certificate_issuer(const CredentialFiles& files, SSL_CTX* context) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(X509_STORE_CTX_new(),
                                                                                     X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  REDOGUARD_CHECK(SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain)) == 1 &&
                  X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                                      SSL_CTX_get0_certificate(context), chain) == 1);
  X509_STORE_CTX_set_flags(verification.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(verification.get()) == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} does not verify against {}: {}",
                    files.certificate.string(), files.authority_certificate.string(),
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get())));
}

}  // namespace

Digest compute_hmac(std::string_view key, std::string_view input) {
  Digest digest;
  REDOGUARD_CHECK(HMAC(EVP_sha256(), key.data(), key.size(),
                       reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data(),
                       nullptr) != nullptr);
  return digest;
}

Result<std::vector<std::string>> read_secrets(const std::filesystem::path& file) {
  const auto text = read_private_file(file);
  if (!text) return tl::unexpected(text.error());
  std::vector<std::string> secrets = absl::StrSplit(*text, '\n', absl::SkipEmpty());
  if (secrets.empty()) secrets.emplace_back();
  if (secrets.size() > kMaxSecretCount) {
    return make_error(ErrorCode::kCorruption, "{} has {} lines; expected at most {}", file.string(),
                      secrets.size(), kMaxSecretCount);
  }
  for (const std::string& secret : secrets) {
    if (secret.size() >= kMinSecretSize) continue;
    return make_error(ErrorCode::kCorruption, "a secret in {} has {} bytes; expected at least {}",
                      file.string(), secret.size(), kMinSecretSize);
  }
  return secrets;
}

std::vector<std::string> derive_backup_secrets(const std::vector<std::string>& cluster_secrets) {
  std::vector<std::string> secrets(cluster_secrets.size());
  std::ranges::transform(cluster_secrets, secrets.begin(), [](const std::string& secret) {
    return format_digest(compute_hmac(secret, "backup"));
  });
  return secrets;
}

Result<std::shared_ptr<LoadedCredentials>> read_credentials(const CredentialFiles& files) {
  auto credentials = std::make_shared<LoadedCredentials>();
  const auto authorities = read_small_file(files.authority_certificate);
  try {
    const Result<> result = files.is_backup_only()
                                ? read_secrets(files.backup_secret).map([&](auto secrets) {
                                    credentials->backup_secrets = std::move(secrets);
                                  })
                                : read_node_files(files, authorities.value_or(""), *credentials);
    if (!result) return tl::unexpected(result.error());
    if (!authorities) return tl::unexpected(authorities.error());
    credentials->tls_context.add_certificate_authority(asio::buffer(*authorities));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS files in {}: {}",
                      files.directory.string(), error.what());
  }
  credentials->tls_context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  for (asio::ssl::context* context : {&credentials->tls_context, &credentials->backup_server_context}) {
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_3_VERSION);
    SSL_CTX_set_num_tickets(context->native_handle(), 0);
    SSL_CTX_set_ciphersuites(context->native_handle(), "TLS_AES_128_GCM_SHA256");
  }
  if (credentials->is_backup_only()) return credentials;
  return check_certificate_issuer(files, credentials->tls_context.native_handle()).map([&] {
    return credentials;
  });
}

}  // namespace redoguard
