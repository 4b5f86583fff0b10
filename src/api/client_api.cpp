// The functions of leasefs.h that connect and disconnect.
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "api/handles.h"

using namespace leasefs;
using namespace leasefs::api;

namespace {

// Asio would start this thread at the first connection of `context`. At a limit on threads or
// memory, writes that have already returned could then not be sent. Throws std::system_error.
void start_resolver_thread(asio::io_context& context) {
  using Resolver = asio::ip::tcp::resolver;
  Resolver resolver(context);
  const auto start_resolution = [&resolver] {
    return resolver.async_resolve(
        "127.0.0.1", "0", Resolver::numeric_host | Resolver::numeric_service, asio::use_future);
  };
  // On the I/O thread, so that the new thread inherits its blocked signals.
  asio::post(context, asio::use_future(start_resolution)).get().wait();
}

}  // namespace

const char* leasefs_get_version() {
  return LEASEFS_VERSION;
}

int leasefs_connect(const char* config_path, leasefs_client** client) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_arguments({{static_cast<void*>(client), "client"}}));
  *client = nullptr;
  RETURN_IF_NEGATIVE(check_memory(0));
  auto config = client::load_client_config(config_path == nullptr ? "" : config_path);
  if (!config) return report_error(config.error());
  std::unique_ptr<leasefs_client> connected;
  try {
    connected = std::make_unique<leasefs_client>(std::move(*config));
    client::Context& context = connected->context;
    for (size_t index = 0; index < context.get_config().io_thread_count; ++index) {
      start_resolver_thread(context.get_runtime().select_io_context());
    }
  } catch (const std::system_error& error) {  // At a limit on threads or descriptors.
    return report_error(error.code().value(), fmt::format("cannot start: {}", error.what()));
  }
  RETURN_IF_NEGATIVE(check_memory(0));  // The thread stacks count against the limits.
  connected->fork_count = get_fork_count();
  auto session = connected->context.connect_session();
  if (!session) return report_error(session.error());
  connected->session = std::move(*session);
  *client = connected.release();
  return 0;
}

int leasefs_disconnect(leasefs_client* client) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(client));
  if (const size_t count = client->open_file_count; count > 0) {
    return report_error(EBUSY, fmt::format("the client has {} open files", count));
  }
  const std::unique_ptr<leasefs_client> owner(client);
  return report_outcome(client->context.run_task(client->session->disconnect()));
}

uint64_t leasefs_get_client_id(leasefs_client* client) {
  const ErrnoGuard errno_guard;
  if (check_call(client) < 0) return 0;
  uint64_t client_id = 0;
  client->context.get_runtime().run_locked([&] { client_id = client->session->get_client_id(); });
  return client_id;
}
