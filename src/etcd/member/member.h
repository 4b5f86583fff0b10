// Starts one etcd member so that it never votes with a disk that has lost acknowledged entries.
#pragma once

#include <filesystem>

#include "common/encryption.h"
#include "etcd/member/member_directory.h"
#include "journal/store.h"
#include "rpc/keys.h"

namespace leasefs::etcd {

struct MemberAddress {
  std::string name;
  std::string host;  // Without brackets.
  uint16_t client_port = 0;
  uint16_t peer_port = 0;

  [[nodiscard]] std::string get_client_address() const;
  [[nodiscard]] std::string get_peer_address() const;
  [[nodiscard]] std::string get_peer_url() const;
};

// Parses "NAME=HOST:CLIENT_PORT:PEER_PORT".
Result<MemberAddress> parse_member_address(std::string_view text);

struct MemberOptions {
  std::string name;
  std::vector<MemberAddress> members;  // Including this one.
  std::filesystem::path directory;
  rpc::Key server_key;
  Encryption encryption = Encryption::kNone;  // Of the connections that order a start.
  std::string program = "etcd";
  uint64_t quota_bytes = journal::kMaxStoreCapacity;
};

// The name of the process while run_member() has waited for other members for several seconds.
inline constexpr const char* kWaitingProcessName = "etcd-waiting";

// Replaces this process with etcd, and returns only on an error. If the directory is not marked,
// is damaged, belongs to another cluster, or lacks entries, the member first rejoins as a learner
// and is promoted; that waits until the other members have a quorum. Without one, a marked
// directory waits for all members; see StartOrder.
Status run_member(const MemberOptions& options);

}  // namespace leasefs::etcd
