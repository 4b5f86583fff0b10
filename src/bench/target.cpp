#include "bench/target.h"

namespace leasefs::bench {

Result<std::unique_ptr<Target>> Target::create(TargetOptions options) {
  auto target = std::make_unique<Target>();
  target->options_ = std::move(options);
  if (target->options_.mount_directories.empty()) RETURN_IF_ERROR(target->load_configuration());
  return target;
}

Result<std::unique_ptr<FileClient>> Target::connect_client(uint32_t mount_index) {
  const auto& mounts = options_.mount_directories;
  if (!mounts.empty()) return create_posix_client(mounts[mount_index % mounts.size()]);
  ASSIGN_OR_RETURN(auto session,
                   admin::BlockingSession::connect(*context_, options_.share_connections));
  session->connect_to_data_servers();
  return create_library_client(std::move(session), options_.open_options);
}

Status Target::load_configuration() {
  if (context_) return {};
  ASSIGN_OR_RETURN(auto config, client::load_client_config(options_.config_path));
  context_ = std::make_unique<client::Context>(std::move(config));
  return {};
}

admin::AdminClient& Target::get_admin_client() {
  LEASEFS_CHECK(context_ != nullptr);
  std::call_once(admin_client_flag_,
                 [this] { admin_client_ = std::make_unique<admin::AdminClient>(*context_); });
  return *admin_client_;
}

}  // namespace leasefs::bench
