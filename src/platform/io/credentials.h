#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Creates the cluster secret, the certificate authority and the node certificate in config.credentials,
// unless the secret exists. Returns whether it created them.
[[nodiscard]] Result<bool> create_credentials(const Config& config);
// Signs a new node certificate for the hosts of `config`, with the existing authority and node key.
[[nodiscard]] Result<> renew_certificate(const Config& config);
// Writes ca.crt and backup.secret to `directory`.
[[nodiscard]] Result<> create_backup_credentials(const CredentialFiles& source,
                                                 const std::filesystem::path& directory);
[[nodiscard]] std::string generate_secret();
// The key from which the salts of unknown users derive. A change of it would reveal which users exist.
[[nodiscard]] Result<std::string> read_salt_secret(const CredentialFiles& files);

}  // namespace redoguard
