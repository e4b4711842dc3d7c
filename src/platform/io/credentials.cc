#include "platform/io/credentials.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <asio/ip/address.hpp>
#include <set>

#include "common/base/check.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

template <typename T, auto FreeFunction>
using OpenSslPointer = std::unique_ptr<T, std::integral_constant<decltype(FreeFunction), FreeFunction>>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using BioPointer = OpenSslPointer<BIO, BIO_free>;

constexpr int kAuthorityValidityDays = 30 * 365;
constexpr int kCertificateValidityDays = 10 * 365;

std::string generate_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  REDOGUARD_CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(bytes.data()), size) == 1);
  return bytes;
}

KeyPointer generate_key() {
  KeyPointer key(EVP_EC_gen("P-256"));
  REDOGUARD_CHECK(key != nullptr);
  return key;
}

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
  const auto serial_number = load_unaligned<uint64_t>(generate_random_bytes(8).data()) >> 1;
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

Result<> write_pem_file(const std::filesystem::path& file, const std::function<int(BIO*)>& write_object) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  REDOGUARD_CHECK(write_object(output.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return write_private_file(file, {data, size});
}

Result<> write_key(const std::filesystem::path& file, const KeyPointer& key) {
  return write_pem_file(file, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Result<> write_certificate(const std::filesystem::path& file, const Result<CertificatePointer>& certificate) {
  if (!certificate) return tl::unexpected(certificate.error());
  return write_pem_file(file, [&](BIO* output) { return PEM_write_bio_X509(output, certificate->get()); });
}

template <typename Pointer, typename ReadFunction>
Result<Pointer> read_pem_file(const std::filesystem::path& file, ReadFunction read_object) {
  const auto text = read_small_file(file);
  if (!text) return tl::unexpected(text.error());
  const BioPointer input(BIO_new_mem_buf(text->data(), text->size()));
  Pointer object(read_object(input.get(), nullptr, nullptr, nullptr));
  if (!object) return make_error(ErrorCode::kCorruption, "{} is not a valid PEM file", file.string());
  return object;
}

}  // namespace

Result<> renew_certificate(const Config& config) {
  const CredentialFiles& files = config.credentials;
  const auto authority = read_pem_file<CertificatePointer>(files.authority_certificate, PEM_read_bio_X509);
  if (!authority) return tl::unexpected(authority.error());
  const auto authority_key = read_pem_file<KeyPointer>(files.authority_key, PEM_read_bio_PrivateKey);
  if (!authority_key) return tl::unexpected(authority_key.error());
  if (X509_check_private_key(authority->get(), authority_key->get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not the key of {}", files.authority_key.string(),
                      files.authority_certificate.string());
  }
  const auto key = read_pem_file<KeyPointer>(files.key, PEM_read_bio_PrivateKey);
  if (!key) return tl::unexpected(key.error());
  // The other machines keep their node.key and ca.crt. A missing or damaged certificate is replaced.
  if (const auto previous = read_pem_file<CertificatePointer>(files.certificate, PEM_read_bio_X509)) {
    if (X509_check_private_key(previous->get(), key->get()) != 1 ||
        X509_verify(previous->get(), authority_key->get()) != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} does not belong to {} and {}; restore the files of this cluster, or delete the "
                        "certificate if it is the wrong one",
                        files.certificate.string(), files.key.string(), files.authority_certificate.string());
    }
  }
  return write_certificate(files.certificate,
                           sign_certificate("RedoGuard node", key->get(), authority->get(),
                                            authority_key->get(), kCertificateValidityDays,
                                            {{NID_basic_constraints, "critical,CA:FALSE"},
                                             {NID_key_usage, "critical,digitalSignature"},
                                             {NID_ext_key_usage, "serverAuth,clientAuth"},
                                             {NID_authority_key_identifier, "keyid"},
                                             {NID_subject_alt_name, format_alternative_names(config)}}));
}

Result<bool> create_credentials(const Config& config) {
  const CredentialFiles& files = config.credentials;
  if (auto secret = read_private_file(files.cluster_secret);
      secret || secret.error().code != ErrorCode::kNotFound) {
    return secret.map([](const std::string&) { return false; });
  }
  const KeyPointer authority_key = generate_key();
  const auto authority = sign_certificate(
      "RedoGuard cluster authority", authority_key.get(), nullptr, authority_key.get(),
      kAuthorityValidityDays,
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}});
  // The secret is written last, so an interrupted run starts over.
  return create_private_directory(files.directory)
      .and_then([&] { return write_key(files.authority_key, authority_key); })
      .and_then([&] { return write_certificate(files.authority_certificate, authority); })
      .and_then([&] { return write_key(files.key, generate_key()); })
      .and_then([&] { return renew_certificate(config); })
      .and_then([&] {
        return write_private_file(files.cluster_secret, absl::BytesToHexString(generate_random_bytes(32)));
      })
      .map([] { return true; });
}

}  // namespace redoguard
