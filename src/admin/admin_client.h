// Operator calls to the metadata server, and raw calls to data servers.
#pragma once

#include <map>
#include <span>

#include "client/session/context.h"
#include "protocol/admin.pb.h"
#include "rpc/metadata_link.h"

namespace leasefs::admin {

// The id under which the data servers know a file.
inline FileId get_storage_id(const pb::Attributes& attributes) {
  return attributes.storage_id() != 0 ? attributes.storage_id() : attributes.file_id();
}

// Holds no lease. Thread-safe. The Context must outlive it.
class AdminClient {
 public:
  explicit AdminClient(client::Context& context);
  ~AdminClient();

  // Blocks until the active metadata server replies, for at most the operation timeout.
  template <typename M>
  Result<typename M::Reply> call(typename M::Request request) {
    return context_.run_task(
        link_->call<M>(std::move(request), context_.get_config().session.operation_timeout));
  }

  // Acts as the user of this process, or of a per-user key.
  template <typename M>
  Result<typename M::Reply> call_with_credentials(typename M::Request request) {
    *request.mutable_context()->mutable_credentials() = context_.get_config().session.credentials;
    return call<M>(std::move(request));
  }

  // Fails after a few seconds if no metadata server is active, so that commands do not hang.
  Status check_connection();
  // Orders the data servers by name, with "ds2" before "ds10".
  Result<pb::GetStatus::Reply> get_status(bool list_clients = false);
  Result<pb::DescribeLayout::Reply> describe_layout(pb::Location location);
  // Sends all requests at once. The views and placements may be in their compact forms.
  std::vector<Result<pb::DescribeLayout::Reply>> describe_layouts(std::span<const FileId> file_ids);
  Result<pb::AcceptLoss::Reply> accept_loss(pb::Location location);

  template <typename M>
  struct DataServerCall {
    std::string address;
    typename M::Request request;
    BufferList payload;
  };
  // Sends all `calls` at once and returns their results in the same order.
  template <typename M>
  std::vector<Result<rpc::Response<M>>> call_data_servers(std::vector<DataServerCall<M>> calls) {
    return context_.run_task(exchange_calls<M>(std::move(calls)));
  }

 private:
  static constexpr Duration kDataServerTimeout = 60s;

  template <typename M>
  Result<typename M::Reply> call_as_user(pb::Location location) {
    typename M::Request request;
    *request.mutable_location() = std::move(location);
    return call_with_credentials<M>(std::move(request));
  }

  template <typename M>
  Task<std::vector<Result<rpc::Response<M>>>> exchange_calls(std::vector<DataServerCall<M>> calls) {
    std::vector<Future<Result<rpc::Response<M>>>> futures;
    futures.reserve(calls.size());
    for (auto& call : calls) {
      rpc::Channel& channel = get_channel(call.address);
      futures.push_back(channel.call<M>(call.request, kDataServerTimeout, std::move(call.payload)));
    }
    std::vector<Result<rpc::Response<M>>> results;
    results.reserve(futures.size());
    for (auto& future : futures) results.push_back(co_await future);
    co_return results;
  }
  Task<Status> fetch_layout(FileId file_id, Result<pb::DescribeLayout::Reply>& result);
  Task<std::vector<Result<pb::DescribeLayout::Reply>>> fetch_layouts(
      std::span<const FileId> file_ids);
  rpc::Channel& get_channel(const std::string& address);

  client::Context& context_;
  std::unique_ptr<rpc::MetadataLink> link_;
  std::map<std::string, rpc::ChannelPointer> channels_;
};

}  // namespace leasefs::admin
