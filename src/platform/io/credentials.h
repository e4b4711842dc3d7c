#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Creates the cluster secret, the certificate authority and the node certificate in config.credentials,
// unless the secret exists. Returns whether it created them.
[[nodiscard]] Result<bool> create_credentials(const Config& config);
// Signs a new node certificate for the hosts of `config`, with the existing authority and node key.
[[nodiscard]] Result<> renew_certificate(const Config& config);

}  // namespace redoguard
