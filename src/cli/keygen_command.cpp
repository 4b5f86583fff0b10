// `leasefs keygen`.
#include "cli/commands.h"
#include "cluster/key_directory.h"
#include "rpc/key_name.h"
#include "system/users.h"

namespace leasefs::cli {
namespace {

struct KeygenOptions {
  std::string directory;
  std::vector<std::string> users;
  uint16_t serial = 0;
};

Status generate_keys(const KeygenOptions& options) {
  std::vector<uint32_t> user_ids;
  for (const std::string& user : options.users) {
    ASSIGN_OR_RETURN(user_ids.emplace_back(), system::resolve_user(user));
  }
  ASSIGN_OR_RETURN(auto paths,
                   cluster::create_missing_keys(options.directory, user_ids, options.serial));
  for (const std::filesystem::path& path : paths) fmt::print("created {}\n", path.string());
  if (paths.empty()) fmt::print("{} already has every key\n", options.directory);
  return {};
}

}  // namespace

void add_keygen_command(CLI::App& app) {
  auto options = std::make_shared<KeygenOptions>();
  CLI::App& command = *app.add_subcommand("keygen", "Create the keys that a directory lacks");
  command.add_option("--dir", options->directory, "Directory of the keys")->required();
  command.add_option("--user", options->users,
                     "Also create user-UID.key, a client key that acts only as this user or UID");
  command
      .add_option("--serial", options->serial,
                  "Create further keys, NAME-SERIAL.key, each of which can be revoked by itself")
      ->check(CLI::Range(1, int{rpc::kMaxKeySerial}));
  set_action(command, [options] { return generate_keys(*options); });
}

}  // namespace leasefs::cli
