#include "platform/io/certificates.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <asio/ip/address.hpp>
#include <set>

#include "common/base/check.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;

constexpr int kAuthorityValidityDays = 30 * 365;
constexpr int kCertificateValidityDays = 10 * 365;

std::string format_alternative_names(const Config& config) {
  std::set<std::string> hosts = {"localhost", "127.0.0.1", "::1"};
  for (const SiteConfig& site : config.sites) {
    hosts.insert(site.storage.host);
    for (const InstanceConfig& instance : site.instances) hosts.insert(instance.host);
  }
  for (const EtcdMemberConfig& member : config.etcd_members) hosts.insert({member.host, member.peer_host});
  hosts.insert(config.certificate_names.begin(), config.certificate_names.end());
  for (const RouteConfig& route : config.routes) hosts.insert(route.host);
  return absl::StrJoin(hosts, ",", [](std::string* output, const std::string& host) {
    std::error_code error;
    asio::ip::make_address(host, error);
    output->append(error ? "DNS:" : "IP:").append(host);
  });
}

// A null `issuer` makes the certificate self-signed.
Result<CertificatePointer> sign_certificate(const std::string& common_name, EVP_PKEY* key, X509* issuer,
                                            EVP_PKEY* issuer_key, int validity_days,
                                            std::vector<std::pair<int, std::string>> extensions) {
  CertificatePointer certificate(X509_new());
  X509* subject = certificate.get();
  if (issuer == nullptr) issuer = subject;
  const auto serial_number = load_unaligned<uint64_t>(generate_secret_bytes(8).data()) >> 1;
  // Valid since yesterday, for machines whose clocks are behind.
  REDOGUARD_CHECK(
      X509_set_version(subject, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(subject), serial_number) &&
      X509_time_adj_ex(X509_getm_notBefore(subject), -1, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(subject), validity_days, 0, nullptr) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(subject), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) &&
      X509_set_issuer_name(subject, X509_get_subject_name(issuer)) && X509_set_pubkey(subject, key));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, subject, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  for (const auto& [identifier, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    if (!extension || X509_add_ext(subject, extension.get(), -1) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "invalid certificate extension \"{}\"", value);
    }
  }
  if (X509_sign(subject, issuer_key, EVP_sha256()) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot sign the certificate \"{}\"", common_name);
  }
  return certificate;
}

std::string format_pem_object(const std::function<int(BIO*)>& write_object) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  REDOGUARD_CHECK(write_object(output.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

template <typename Pointer, typename ReadFunction>
Result<std::vector<Pointer>> read_pem_file(const std::filesystem::path& file, ReadFunction read_object) {
  const auto text = read_small_file(file);
  if (!text) return tl::unexpected(text.error());
  const BioPointer input(BIO_new_mem_buf(text->data(), text->size()));
  std::vector<Pointer> objects;
  while (Pointer object{read_object(input.get(), nullptr, nullptr, nullptr)})
    objects.push_back(std::move(object));
  ERR_clear_error();
  if (objects.empty()) return make_error(ErrorCode::kCorruption, "{} is not a valid PEM file", file.string());
  return objects;
}

}  // namespace

std::string generate_secret_bytes(size_t size) {
  std::string bytes(size, '\0');
  REDOGUARD_CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(bytes.data()), size) == 1);
  return bytes;
}

KeyPointer generate_key() {
  KeyPointer key(EVP_EC_gen("P-256"));
  REDOGUARD_CHECK(key != nullptr);
  return key;
}

Authority generate_authority() {
  KeyPointer key = generate_key();
  // Some clients select the issuer in a file of two authorities by its name alone.
  const std::string name = "RedoGuard cluster authority " + absl::BytesToHexString(generate_secret_bytes(4));
  CertificatePointer certificate =
      sign_certificate(
          name, key.get(), nullptr, key.get(), kAuthorityValidityDays,
          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}})
          .value();
  return {std::move(certificate), std::move(key)};
}

Result<CertificatePointer> sign_node_certificate(const Config& config, const KeyPointer& key,
                                                 const Authority& authority) {
  return sign_certificate("RedoGuard node", key.get(), authority.certificate.get(), authority.key.get(),
                          kCertificateValidityDays,
                          {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_authority_key_identifier, "keyid"},
                           {NID_subject_alt_name, format_alternative_names(config)}});
}

bool is_key_of(const CertificatePointer& certificate, const KeyPointer& key) {
  const bool is_match = X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  return is_match;
}

bool is_signed_by(const CertificatePointer& certificate, const Authority& authority) {
  const bool is_valid = X509_verify(certificate.get(), authority.key.get()) == 1;
  ERR_clear_error();
  return is_valid;
}

std::string format_pem(const KeyPointer& key) {
  return format_pem_object([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_pem(const CertificatePointer& certificate) {
  return format_pem_object([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

Result<std::vector<KeyPointer>> read_keys(const std::filesystem::path& file) {
  return read_pem_file<KeyPointer>(file, PEM_read_bio_PrivateKey);
}

Result<std::vector<CertificatePointer>> read_certificates(const std::filesystem::path& file) {
  return read_pem_file<CertificatePointer>(file, PEM_read_bio_X509);
}

Result<std::vector<Authority>> read_authorities(const CredentialFiles& files) {
  auto certificates = read_certificates(files.authority_certificate);
  if (!certificates) return tl::unexpected(certificates.error());
  auto keys = read_keys(files.authority_key);
  if (!keys) return tl::unexpected(keys.error());
  std::vector<Authority> authorities;
  for (CertificatePointer& certificate : *certificates) {
    const auto key = std::ranges::find_if(
        *keys, [&](const KeyPointer& candidate) { return is_key_of(certificate, candidate); });
    if (key == keys->end()) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not the key of {}", files.authority_key.string(),
                        files.authority_certificate.string());
    }
    authorities.push_back({std::move(certificate), std::move(*key)});
    keys->erase(key);
  }
  return authorities;
}

Result<> write_key_file(const std::filesystem::path& file, std::string_view content) {
  std::error_code error;  // The file may be absent.
  std::filesystem::permissions(file, std::filesystem::perms::others_all,
                               std::filesystem::perm_options::remove, error);
  return write_private_file(file, content);
}

}  // namespace redoguard
