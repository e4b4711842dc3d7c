#include "platform/io/credentials.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "platform/config/files.h"
#include "platform/io/certificates.h"
#include "platform/io/loaded_credentials.h"

namespace redoguard {

std::string generate_secret() { return absl::BytesToHexString(generate_secret_bytes(32)); }

Result<> renew_certificate(const Config& config) {
  const CredentialFiles& files = config.credentials;
  const auto authorities = read_authorities(files);
  if (!authorities) return tl::unexpected(authorities.error());
  const auto keys = read_keys(files.key);
  if (!keys) return tl::unexpected(keys.error());
  auto issuer = authorities->begin();
  // The other machines keep their node.key and ca.crt. A missing or damaged certificate is replaced.
  if (const auto previous = read_certificates(files.certificate)) {
    issuer = std::ranges::find_if(
        *authorities, [&](const Authority& authority) { return is_signed_by(previous->front(), authority); });
    if (!is_key_of(previous->front(), keys->front()) || issuer == authorities->end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} does not belong to {} and {}; restore the files of this cluster, or delete the "
                        "certificate if it is the wrong one",
                        files.certificate.string(), files.key.string(), files.authority_certificate.string());
    }
  }
  return sign_node_certificate(config, keys->front(), *issuer).and_then([&](const auto& certificate) {
    return write_private_file(files.certificate, format_pem(certificate));
  });
}

Result<bool> create_credentials(const Config& config) {
  const CredentialFiles& files = config.credentials;
  if (auto secret = read_private_file(files.cluster_secret);
      secret || secret.error().code != ErrorCode::kNotFound) {
    return secret.map([](const std::string&) { return false; });
  }
  const Authority authority = generate_authority();
  // The secret is written last, so an interrupted run starts over.
  return create_private_directory(files.directory)
      .and_then([&] { return write_key_file(files.authority_key, format_pem(authority.key)); })
      .and_then(
          [&] { return write_private_file(files.authority_certificate, format_pem(authority.certificate)); })
      .and_then([&] { return write_key_file(files.key, format_pem(generate_key())); })
      .and_then([&] { return renew_certificate(config); })
      .and_then([&] { return write_private_file(files.cluster_secret, generate_secret()); })
      .map([] { return true; });
}

Result<> create_backup_credentials(const CredentialFiles& source, const std::filesystem::path& directory) {
  const CredentialFiles target = make_credential_files(directory);
  if (std::filesystem::exists(target.cluster_secret)) {
    return make_error(ErrorCode::kInvalidArgument, "{} holds the credentials of a cluster",
                      directory.string());
  }
  const auto secrets = read_secrets(source.cluster_secret);
  if (!secrets) return tl::unexpected(secrets.error());
  const auto authorities = read_small_file(source.authority_certificate);
  if (!authorities) return tl::unexpected(authorities.error());
  return create_private_directory(directory)
      .and_then([&] { return write_private_file(target.authority_certificate, *authorities); })
      .and_then([&] {
        return write_key_file(target.backup_secret, absl::StrJoin(derive_backup_secrets(*secrets), "\n"));
      });
}

Result<std::string> read_salt_secret(const CredentialFiles& files) {
  return read_secrets(std::filesystem::exists(files.salt_secret) ? files.salt_secret : files.cluster_secret)
      .map([](const std::vector<std::string>& secrets) { return secrets.front(); });
}

}  // namespace redoguard
