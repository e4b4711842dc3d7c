#pragma once

#include <asio/ssl/context.hpp>

#include "common/tls/tls_context.h"
#include "platform/config/config.h"

namespace redoguard {

// The current secret, and during a rotation also the next one.
inline constexpr size_t kMaxSecretCount = 2;

using Digest = std::array<unsigned char, 32>;

[[nodiscard]] Digest compute_hmac(std::string_view key, std::string_view input);
// The lines of `file`.
[[nodiscard]] Result<std::vector<std::string>> read_secrets(const std::filesystem::path& file);
[[nodiscard]] std::vector<std::string> derive_backup_secrets(const std::vector<std::string>& cluster_secrets);

// The content of a credentials directory at one time.
struct LoadedCredentials {
  // A directory of `redoguard backup-credentials` has no cluster secret and no certificate.
  [[nodiscard]] bool is_backup_only() const { return cluster_secrets.empty(); }

  std::vector<std::string> cluster_secrets;
  std::vector<std::string> backup_secrets;
  asio::ssl::context tls_context{create_openssl_context(TLS_method())};
  // Requests no client certificate. A backup has none, because etcd would accept it too.
  asio::ssl::context backup_server_context{create_openssl_context(TLS_method())};
  std::string digest;  // Identifies the secrets and the certificates.
};

[[nodiscard]] Result<std::shared_ptr<LoadedCredentials>> read_credentials(const CredentialFiles& files);

}  // namespace redoguard
