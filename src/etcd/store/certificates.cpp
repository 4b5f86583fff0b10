#include "etcd/store/certificates.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "system/files.h"

namespace leasefs::etcd {
namespace {

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr const char* kAuthorityName = "leasefs-etcd-ca";

tl::unexpected<Error> make_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::kInvalidArgument, "cannot issue the etcd certificate: {}",
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

Owned<EVP_PKEY> derive_private_key(const rpc::Key& server_key, std::string_view purpose) {
  rpc::Secret seed = rpc::derive_secret(server_key, purpose);
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
          EVP_PKEY_free};
}

bool set_common_name(X509_NAME* name, const char* text) {
  return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(text), -1, -1, 0) == 1;
}

bool add_extensions(X509* certificate, const Extensions& extensions) {
  return std::ranges::all_of(extensions, [&](const auto& pair) {
    Owned<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, pair.first, pair.second.c_str()),
        X509_EXTENSION_free);
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  });
}

template <typename Writer>
Result<std::string> write_pem(Writer write_object) {
  Owned<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!buffer || write_object(buffer.get()) != 1) return make_openssl_error();
  char* data = nullptr;
  size_t size = BIO_get_mem_data(buffer.get(), &data);
  return std::string(data, size);
}

// The validity period is unbounded, because wall clocks must not affect availability.
Result<std::string> sign_certificate(const char* subject, EVP_PKEY* subject_key,
                                     EVP_PKEY* authority_key, const Extensions& extensions) {
  Owned<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  int64_t serial_number = subject_key == authority_key ? 1 : 2;
  bool is_signed =
      certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_int64(X509_get_serialNumber(certificate), serial_number) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      set_common_name(X509_get_subject_name(certificate), subject) &&
      set_common_name(X509_get_issuer_name(certificate), kAuthorityName) &&
      X509_set_pubkey(certificate, subject_key) == 1 && add_extensions(certificate, extensions) &&
      X509_sign(certificate, authority_key, nullptr) > 0;
  if (!is_signed) return make_openssl_error();
  return write_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

}  // namespace

Result<TlsCredentials> issue_credentials(const rpc::Key& server_key,
                                         const std::vector<std::string>& hosts) {
  if (server_key.role != rpc::Role::kServer) {
    return make_error(ErrorCode::kAccessDenied, "access to etcd requires the server key");
  }
  Owned<EVP_PKEY> authority_key = derive_private_key(server_key, "etcd-authority");
  Owned<EVP_PKEY> key = derive_private_key(server_key, "etcd");
  if (!authority_key || !key) return make_openssl_error();
  std::string names = fmt::format("DNS:{}", kCertificateName);
  for (const std::string& host : hosts) names += (is_ip_address(host) ? ",IP:" : ",DNS:") + host;

  TlsCredentials credentials;
  ASSIGN_OR_RETURN(credentials.authority_certificate,
                   sign_certificate(kAuthorityName, authority_key.get(), authority_key.get(),
                                    {{NID_basic_constraints, "critical,CA:TRUE"},
                                     {NID_key_usage, "critical,keyCertSign"}}));
  ASSIGN_OR_RETURN(credentials.certificate,
                   sign_certificate(kCertificateName, key.get(), authority_key.get(),
                                    {{NID_basic_constraints, "critical,CA:FALSE"},
                                     {NID_ext_key_usage, "serverAuth,clientAuth"},
                                     {NID_subject_alt_name, names}}));
  ASSIGN_OR_RETURN(credentials.private_key, write_pem([&](BIO* output) {
                     return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0,
                                                     nullptr, nullptr);
                   }));
  return credentials;
}

Status save_credentials(const TlsCredentials& credentials, const std::filesystem::path& directory) {
  RETURN_IF_ERROR(system::create_private_directory(directory));
  RETURN_IF_ERROR(system::replace_file(directory / "ca.crt", credentials.authority_certificate));
  RETURN_IF_ERROR(system::replace_file(directory / "etcd.crt", credentials.certificate));
  return system::replace_file(directory / "etcd.key", credentials.private_key);
}

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace leasefs::etcd
