#pragma once

// The steps that replace the cluster secret and the certificate authority. The files of two consecutive steps
// accept each other, so machines can adopt a step in any order. Each function derives the current step from
// the files, and so finishes when it is repeated.

#include <functional>

#include "platform/config/config.h"

namespace redoguard {

// Succeeds if all processes have adopted the current files, and the etcd members work with the TLS files of
// `next_files`.
using RotationCheck = std::function<Result<>(const CredentialFiles& next_files)>;

[[nodiscard]] Result<> add_next_secret(const CredentialFiles& files);
[[nodiscard]] Result<> retire_previous_secret(const CredentialFiles& files,
                                              const RotationCheck& check_cluster);

[[nodiscard]] Result<> add_next_authority(const CredentialFiles& files);
// Replaces the node's key, and signs its certificate with the next authority.
[[nodiscard]] Result<> use_next_authority(const Config& config, const RotationCheck& check_cluster);
[[nodiscard]] Result<> retire_previous_authority(const CredentialFiles& files,
                                                 const RotationCheck& check_cluster);

}  // namespace redoguard
