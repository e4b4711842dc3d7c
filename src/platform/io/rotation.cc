#include "platform/io/rotation.h"

#include <absl/cleanup/cleanup.h>

#include "platform/config/files.h"
#include "platform/io/certificates.h"
#include "platform/io/credentials.h"
#include "platform/io/loaded_credentials.h"

namespace redoguard {
namespace {

// Runs `check_cluster` on `files`, with `content` instead of the file `member`.
Result<> check_replaced_file(CredentialFiles files, std::filesystem::path CredentialFiles::*member,
                             const std::string& content, const RotationCheck& check_cluster) {
  files.*member += ".trial";
  const absl::Cleanup remove_file = [&] { ::unlink((files.*member).c_str()); };
  return write_private_file(files.*member, content).and_then([&] { return check_cluster(files); });
}

}  // namespace

Result<> add_next_secret(const CredentialFiles& files) {
  const auto secrets = read_secrets(files.cluster_secret);
  if (!secrets) return tl::unexpected(secrets.error());
  if (secrets->size() == kMaxSecretCount) return {};
  return read_salt_secret(files)
      .and_then([&](const std::string& secret) { return write_private_file(files.salt_secret, secret); })
      .and_then([&] {
        return write_private_file(files.cluster_secret, secrets->front() + "\n" + generate_secret());
      });
}

Result<> retire_previous_secret(const CredentialFiles& files, const RotationCheck& check_cluster) {
  const auto secrets = read_secrets(files.cluster_secret);
  if (!secrets) return tl::unexpected(secrets.error());
  if (secrets->size() == 1) {
    return make_error(ErrorCode::kConflict, "{} has only one secret; `rotate-secret add` starts a rotation",
                      files.cluster_secret.string());
  }
  return check_cluster(files).and_then(
      [&] { return write_private_file(files.cluster_secret, secrets->back()); });
}

Result<> add_next_authority(const CredentialFiles& files) {
  const auto authorities = read_authorities(files);
  if (!authorities) return tl::unexpected(authorities.error());
  if (authorities->size() > 1) return {};
  const Authority& current = authorities->front();
  const Authority next = generate_authority();
  return write_key_file(files.authority_key, format_pem(current.key) + format_pem(next.key)).and_then([&] {
    return write_private_file(files.authority_certificate,
                              format_pem(current.certificate) + format_pem(next.certificate));
  });
}

Result<> use_next_authority(const Config& config, const RotationCheck& check_cluster) {
  const CredentialFiles& files = config.credentials;
  const auto authorities = read_authorities(files);
  if (!authorities) return tl::unexpected(authorities.error());
  if (authorities->size() == 1) {
    return make_error(ErrorCode::kConflict, "{} has only one authority; `rotate-ca add` starts a rotation",
                      files.authority_certificate.string());
  }
  const auto certificates = read_certificates(files.certificate);
  if (!certificates) return tl::unexpected(certificates.error());
  const auto keys = read_keys(files.key);
  if (!keys) return tl::unexpected(keys.error());
  const Authority& next = authorities->back();
  const bool is_checked = is_signed_by(certificates->front(), next);
  if (is_checked && is_key_of(certificates->front(), keys->front())) return {};
  if (!is_checked) {
    const Result<> result =
        sign_node_certificate(config, keys->front(), next).and_then([&](const auto& trial) {
          return check_replaced_file(files, &CredentialFiles::certificate, format_pem(trial), check_cluster);
        });
    if (!result) return result;
  }
  const KeyPointer key = generate_key();
  return sign_node_certificate(config, key, next)
      .and_then([&](const auto& certificate) {
        return write_private_file(files.certificate, format_pem(certificate));
      })
      .and_then([&] { return write_key_file(files.key, format_pem(key)); });
}

Result<> retire_previous_authority(const CredentialFiles& files, const RotationCheck& check_cluster) {
  const auto authorities = read_authorities(files);
  if (!authorities) return tl::unexpected(authorities.error());
  const auto certificates = read_certificates(files.certificate);
  if (!certificates) return tl::unexpected(certificates.error());
  const Authority& next = authorities->back();
  if (authorities->size() == 1 || !is_signed_by(certificates->front(), next)) {
    return make_error(ErrorCode::kConflict, "no authority can be retired before `rotate-ca {}`",
                      authorities->size() == 1 ? "add" : "use");
  }
  const std::string trusted = format_pem(next.certificate);
  return check_replaced_file(files, &CredentialFiles::authority_certificate, trusted, check_cluster)
      .and_then([&] { return write_private_file(files.authority_certificate, trusted); })
      .and_then([&] { return write_key_file(files.authority_key, format_pem(next.key)); });
}

}  // namespace redoguard
