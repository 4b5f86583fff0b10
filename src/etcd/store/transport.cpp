#include "etcd/store/transport.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <list>
#include <thread>

namespace leasefs::etcd {
namespace {

std::shared_ptr<grpc::Channel> create_channel(const std::string& address,
                                              const TlsCredentials& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(kCertificateName);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);  // Despite its name, connect timeout.
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  // etcd closes a connection that pings more often than every 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 6000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 3000);
  grpc::SslCredentialsOptions tls{.pem_root_certs = credentials.authority_certificate,
                                  .pem_private_key = credentials.private_key,
                                  .pem_cert_chain = credentials.certificate};
  return grpc::CreateCustomChannel("dns:///" + address, grpc::SslCredentials(tls), arguments);
}

struct UnaryCall {
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<grpc::ByteBuffer>> reader;
  grpc::ByteBuffer reply;
  grpc::Status status;
  Transport::ReplyCallback on_reply;
  ThreadSignal started;  // The reply may arrive while the sending thread still uses the call.
  std::list<UnaryCall>::iterator position;
};

Result<std::string> extract_reply(const UnaryCall& call) {
  std::vector<grpc::Slice> slices;
  grpc::Status status = call.status.ok() ? call.reply.Dump(&slices) : call.status;
  if (!status.ok()) {
    bool is_timeout = status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED;
    return make_error(is_timeout ? ErrorCode::kTimeout : ErrorCode::kDisconnected, "{}",
                      status.error_message());
  }
  std::string bytes;
  bytes.reserve(call.reply.Length());
  for (const grpc::Slice& slice : slices) {
    bytes.append(reinterpret_cast<const char*>(slice.begin()), slice.size());
  }
  return bytes;
}

}  // namespace

class Transport::Implementation {
 public:
  Implementation(RealRuntime& runtime, const std::vector<std::string>& addresses,
                 const TlsCredentials& credentials)
      : runtime_(runtime) {
    // Debian builds Abseil with lock-order checks, which take a global lock for each mutex of gRPC.
    absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
    for (const std::string& address : addresses) {
      stubs_.emplace_back(create_channel(address, credentials));
    }
    thread_ = std::thread([this] { deliver_replies(); });
  }

  ~Implementation() {
    runtime_.run_locked([this] {
      for (UnaryCall& call : calls_) call.context.TryCancel();
    });
    sender_.join();
    queue_.Shutdown();
    thread_.join();
  }

  void start_call(size_t member_index, const char* method, const std::string& request,
                  Duration timeout, ReplyCallback on_reply) {
    UnaryCall& call = calls_.emplace_front();
    call.position = calls_.begin();
    call.on_reply = std::move(on_reply);
    call.context.set_deadline(gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
    call.context.AddMetadata("hasleader", "true");
    asio::post(sender_, [this, &call, member_index, method, slice = grpc::Slice(request)] {
      call.reader = stubs_[member_index].PrepareUnaryCall(&call.context, method,
                                                          grpc::ByteBuffer(&slice, 1), &queue_);
      call.reader->StartCall();
      call.reader->Finish(&call.reply, &call.status, &call);
      call.started.notify();
    });
  }

 private:
  void deliver_replies() {
    void* tag = nullptr;
    bool is_ok = false;
    while (queue_.Next(&tag, &is_ok)) {
      UnaryCall& call = *static_cast<UnaryCall*>(tag);
      call.started.wait();
      Result<std::string> reply = extract_reply(call);
      runtime_.run_locked([&] {
        call.on_reply(std::move(reply));
        calls_.erase(call.position);
      });
    }
  }

  RealRuntime& runtime_;
  grpc::CompletionQueue queue_;
  std::vector<grpc::GenericStub> stubs_;
  std::list<UnaryCall> calls_;
  // Starting a call encrypts and sends its request, which would hold up the runtime's mutex.
  asio::thread_pool sender_{1};
  std::thread thread_;
};

Transport::Transport(RealRuntime& runtime, const std::vector<std::string>& addresses,
                     const TlsCredentials& credentials) {
  // With its default resolver, gRPC 1.51 calls shutdown() on a DNS socket that c-ares has closed,
  // and so on whichever socket has reused the descriptor. See journal/grpc-resolver.md.
  setenv("GRPC_DNS_RESOLVER", "native", /*overwrite=*/1);  // NOLINT(concurrency-mt-unsafe)
  implementation_ = std::make_unique<Implementation>(runtime, addresses, credentials);
}

Transport::~Transport() = default;

void Transport::start_call(size_t member_index, const char* method, const std::string& request,
                           Duration timeout, ReplyCallback on_reply) {
  implementation_->start_call(member_index, method, request, timeout, std::move(on_reply));
}

}  // namespace leasefs::etcd
