// The functions of leasefs.h that connect and disconnect.
#include "api/handles.h"

using namespace leasefs;
using namespace leasefs::api;

const char* leasefs_get_version() {
  return LEASEFS_VERSION;
}

int leasefs_connect(const char* config_path, leasefs_client** client) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_arguments({{static_cast<void*>(client), "client"}}));
  *client = nullptr;
  if (!enable_memory_reserve()) return -ENOMEM;  // Even an error message may not fit.
  auto config = client::load_client_config(config_path == nullptr ? "" : config_path);
  if (!config) return report_error(config.error());
  std::unique_ptr<leasefs_client> connected;
  try {
    connected = std::make_unique<leasefs_client>(std::move(*config));
  } catch (const std::system_error& error) {  // At a limit on threads or descriptors.
    return report_error(error.code().value(), fmt::format("cannot start: {}", error.what()));
  }
  connected->fork_count = get_fork_count();
  auto session = connected->context.connect_session();
  if (!session) return report_error(session.error());
  connected->session = std::move(*session);
  *client = connected.release();
  return 0;
}

int leasefs_disconnect(leasefs_client* client) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_client(client));
  if (const size_t count = client->open_file_count; count > 0) {
    return report_error(EBUSY, fmt::format("the client has {} open files", count));
  }
  const std::unique_ptr<leasefs_client> owner(client);
  return report_outcome(client->context.run_task(client->session->disconnect()));
}

uint64_t leasefs_get_client_id(leasefs_client* client) {
  const ErrnoGuard errno_guard;
  if (check_client(client) < 0) return 0;
  uint64_t client_id = 0;
  client->context.get_runtime().run_locked([&] { client_id = client->session->get_client_id(); });
  return client_id;
}
