// TLS credentials for etcd. The certificate authority's key derives from the server key, so every
// holder of that key can issue its own certificate and nobody else can connect to etcd.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "rpc/keys.h"

namespace leasefs::etcd {

// Every certificate is valid for this name; clients verify it instead of the host name.
inline constexpr const char* kCertificateName = "leasefs-etcd";

// In PEM format.
struct TlsCredentials {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
};

// The certificate serves both ends of a connection, never expires, and is also valid for `hosts`
// (names or IP addresses).
Result<TlsCredentials> issue_credentials(const rpc::Key& server_key,
                                         const std::vector<std::string>& hosts = {});

// Writes ca.crt, etcd.crt and etcd.key with mode 0600, creating `directory` if it is missing.
Status save_credentials(const TlsCredentials& credentials, const std::filesystem::path& directory);

bool is_ip_address(const std::string& host);

}  // namespace leasefs::etcd
