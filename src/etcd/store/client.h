// Calls to an etcd cluster that tolerate dead, paused and partitioned members.
#pragma once

#include "etcd/store/api.pb.h"
#include "etcd/store/transport.h"

namespace leasefs::etcd {

template <typename M>
inline constexpr const char* kMethodPath = nullptr;
template <>
inline constexpr const char* kMethodPath<api::Transaction> = "/etcdserverpb.KV/Txn";
template <>
inline constexpr const char* kMethodPath<api::GetRange> = "/etcdserverpb.KV/Range";
template <>
inline constexpr const char* kMethodPath<api::EraseRange> = "/etcdserverpb.KV/DeleteRange";
template <>
inline constexpr const char* kMethodPath<api::Defragment> = "/etcdserverpb.Maintenance/Defragment";
template <>
inline constexpr const char* kMethodPath<api::Alarm> = "/etcdserverpb.Maintenance/Alarm";
template <>
inline constexpr const char* kMethodPath<api::HashKeys> = "/etcdserverpb.Maintenance/HashKV";
template <>
inline constexpr const char* kMethodPath<api::Compact> = "/etcdserverpb.KV/Compact";
template <>
inline constexpr const char* kMethodPath<api::GetStatus> = "/etcdserverpb.Maintenance/Status";
template <>
inline constexpr const char* kMethodPath<api::MoveLeader> = "/etcdserverpb.Maintenance/MoveLeader";
template <>
inline constexpr const char* kMethodPath<api::ListMembers> = "/etcdserverpb.Cluster/MemberList";
template <>
inline constexpr const char* kMethodPath<api::AddMember> = "/etcdserverpb.Cluster/MemberAdd";
template <>
inline constexpr const char* kMethodPath<api::RemoveMember> = "/etcdserverpb.Cluster/MemberRemove";
template <>
inline constexpr const char* kMethodPath<api::PromoteMember> =
    "/etcdserverpb.Cluster/MemberPromote";

// Construct and destroy it outside the runtime's callbacks, and destroy it after its callers'
// tasks.
class EtcdClient {
 public:
  // `addresses` are the members' client addresses; it must not be empty.
  EtcdClient(RealRuntime& runtime, std::vector<std::string> addresses,
             const TlsCredentials& credentials);
  ~EtcdClient();

  // Sends `request` to the preferred member, and to the next one whenever an attempt fails or is
  // slow; the first reply wins. So the request may execute several times, also after the call has
  // completed. Fails with kDisconnected once every member has failed, or with kTimeout.
  template <typename M>
  Task<Result<typename M::Reply>> call(typename M::Request request) {
    co_return parse_reply<M>(co_await call_any_member(kMethodPath<M>, request.SerializeAsString()));
  }

  // Sends `request` once, to the member at `member_index` in get_addresses().
  template <typename M>
  Future<Result<typename M::Reply>> call_member(size_t member_index,
                                                const typename M::Request& request,
                                                Duration timeout) {
    const Promise<Result<typename M::Reply>> promise(runtime_);
    transport_.start_call(member_index, kMethodPath<M>, request.SerializeAsString(), timeout,
                          [promise](Result<std::string> bytes) {
                            promise.set_value(parse_reply<M>(std::move(bytes)));
                          });
    return promise.get_future();
  }

  // From now on, call() asks the member that gave the latest reply only after the others.
  void avoid_last_member();

  [[nodiscard]] RealRuntime& get_runtime() const { return runtime_; }
  [[nodiscard]] const std::vector<std::string>& get_addresses() const { return addresses_; }
  [[nodiscard]] const TlsCredentials& get_credentials() const { return credentials_; }

 private:
  template <typename M>
  static Result<typename M::Reply> parse_reply(Result<std::string> bytes) {
    if (!bytes) return tl::unexpected(std::move(bytes.error()));
    typename M::Reply reply;
    if (reply.ParseFromString(*bytes)) return reply;
    return make_error(ErrorCode::kCorrupt, "malformed etcd reply to {}", kMethodPath<M>);
  }

  Task<Result<std::string>> call_any_member(const char* method, std::string request);
  Task<> track_leader();

  RealRuntime& runtime_;
  std::vector<std::string> addresses_;
  TlsCredentials credentials_;
  size_t preferred_index_ = 0;
  size_t last_replying_index_ = 0;
  std::optional<size_t> avoided_index_;
  Transport transport_;
  TaskScope scope_;
};

}  // namespace leasefs::etcd
