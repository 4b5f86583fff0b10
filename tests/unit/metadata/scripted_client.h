// A client that sends single requests on the test's command, and records the server's callbacks.
#pragma once

#include "protocol/layout.pb.h"
#include "protocol/segments.h"
#include "protocol/write_pattern.h"
#include "rpc/metadata_link.h"
#include "simulation/network.h"

namespace leasefs::metadata {

template <typename M>
using Pending = Future<Result<rpc::Response<M>>>;

// Returns the value, or fails the test with the error.
template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

// Returns nullopt for a success.
template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

pb::Location make_location(std::string_view path);
pb::Open::Request make_open_request(std::string_view path, pb::Iomode iomode = pb::IOMODE_WRITE);
pb::LayoutGet::Request make_get_request(const pb::Layout& layout, pb::Iomode iomode,
                                        ByteRange range);

class ScriptedClient {
 public:
  ScriptedClient(simulation::Node& node, rpc::Network& network, std::vector<std::string> addresses);

  // Gives `request` the credentials and a new request id, unless it has a context from an earlier
  // call, and sends it once.
  template <typename M>
  Pending<M> start_call(typename M::Request& request) {
    if constexpr (requires { request.context(); }) {
      if (!request.has_context()) {
        *request.mutable_context()->mutable_credentials() = credentials;
        request.mutable_context()->set_request_id(++last_request_id_);
      }
    }
    return wait_for_channel()->call<M>(request, kNoTimeout);
  }
  template <typename M>
  Pending<M> start_call(typename M::Request&& request) {
    return start_call<M>(request);
  }
  template <typename M>
  Result<typename M::Reply> finish_call(Pending<M> pending) {
    ASSIGN_OR_RETURN(auto response, node.get_simulator().run_task(std::move(pending)));
    return std::move(response.reply);
  }
  template <typename M, typename Request = typename M::Request>
  Result<typename M::Reply> call(Request&& request = {}) {
    return finish_call<M>(start_call<M>(request));
  }

  pb::Layout open_file(std::string_view path, pb::Iomode iomode = pb::IOMODE_WRITE);
  pb::Layout refresh_layout(const pb::Layout& layout);
  void close_layout(const pb::Layout& layout);
  // Sends the LAYOUTRETURN that `recall` asks for.
  Pending<pb::LayoutReturn> return_layout(const pb::LayoutRecall::Request& recall);
  // Each request has a higher sequence than those before it.
  pb::LeaseStamps::Request make_stamp_request(const pb::Layout& layout, const WritePattern& pattern,
                                              Duration margin = 1ms);
  Result<pb::Attributes> stat_path(std::string_view path);
  Result<pb::MakeNode::Reply> make_node(std::string_view path, uint32_t mode,
                                        std::string_view symlink_target = {});
  Result<pb::Remove::Reply> remove_path(std::string_view path, bool is_directory = false);
  Result<pb::Rename::Reply> rename_path(std::string_view source, std::string_view target);
  rpc::ChannelPointer wait_for_channel();
  void reconnect() { link_.reconnect(); }

  simulation::Node& node;
  ClientId id = 0;
  pb::Credentials credentials;
  bool returns_layouts = true;  // Answers each recall with a LAYOUTRETURN at once.
  bool answers_flushes = true;
  pb::Lease lease;  // The last one.
  std::vector<pb::LayoutRecall::Request> recalls;
  std::vector<pb::LayoutFlush::Request> flushes;
  std::vector<pb::LayoutChanged::Request> changes;
  size_t margin_callback_count = 0;

 private:
  Task<Status> connect_client(rpc::ChannelPointer channel);
  Task<> renew_lease();
  Task<Result<rpc::Response<pb::LayoutRecall>>> handle_recall(rpc::Call<pb::LayoutRecall> call);
  Task<Result<rpc::Response<pb::LayoutFlush>>> handle_flush(rpc::Call<pb::LayoutFlush> call);
  Task<Result<rpc::Response<pb::LayoutChanged>>> handle_change(rpc::Call<pb::LayoutChanged> call);
  Task<Result<rpc::Response<pb::SetStampMargin>>> handle_margin(rpc::Call<pb::SetStampMargin> call);

  uint64_t verifier_;
  uint64_t connection_number_ = 0;
  uint64_t last_request_id_ = 0;
  rpc::Dispatcher dispatcher_;
  rpc::MetadataLink link_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
