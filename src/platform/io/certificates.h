#pragma once

// Keys and X.509 certificates, and their PEM files.

#include <openssl/x509.h>

#include "platform/config/config.h"

namespace redoguard {

template <typename T, auto FreeFunction>
using OpenSslPointer = std::unique_ptr<T, std::integral_constant<decltype(FreeFunction), FreeFunction>>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;

struct Authority {
  CertificatePointer certificate;
  KeyPointer key;
};

[[nodiscard]] std::string generate_secret_bytes(size_t size);
[[nodiscard]] KeyPointer generate_key();
[[nodiscard]] Authority generate_authority();
// Valid for the hosts of `config`.
[[nodiscard]] Result<CertificatePointer> sign_node_certificate(const Config& config, const KeyPointer& key,
                                                               const Authority& authority);
[[nodiscard]] bool is_key_of(const CertificatePointer& certificate, const KeyPointer& key);
[[nodiscard]] bool is_signed_by(const CertificatePointer& certificate, const Authority& authority);

[[nodiscard]] std::string format_pem(const KeyPointer& key);
[[nodiscard]] std::string format_pem(const CertificatePointer& certificate);
// The results are not empty.
[[nodiscard]] Result<std::vector<KeyPointer>> read_keys(const std::filesystem::path& file);
[[nodiscard]] Result<std::vector<CertificatePointer>> read_certificates(const std::filesystem::path& file);
// Each certificate of files.authority_certificate with its key: the current authority, and during a rotation
// also the next one.
[[nodiscard]] Result<std::vector<Authority>> read_authorities(const CredentialFiles& files);
// Like write_private_file, but also removes any access of other users.
[[nodiscard]] Result<> write_key_file(const std::filesystem::path& file, std::string_view content);

}  // namespace redoguard
