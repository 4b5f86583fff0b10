// The subcommand groups of the `leasefs` program, and what they share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "common/units.h"

namespace leasefs::cli {

// Runs `action` when `command` is selected. An error is printed and gives a non-zero exit status.
void set_action(CLI::App& command, std::function<Status()> action);

// Adds --config, with LEASEFS_CONFIG as its default.
void add_config_option(CLI::App& command, std::string& path);
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& target,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& target,
                                 const std::string& description);

// Validators, which return the error message or an empty string.
// An unset shell variable must not select the root directory.
std::string check_nonempty(const std::string& path);
// Units ignore case, so "6M" would be 6 minutes.
std::string check_not_months(const std::string& text);

void add_cluster_commands(CLI::App& app);
void add_keygen_command(CLI::App& app);
void add_etcd_commands(CLI::App& app);
void add_metadata_server_command(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_data_server_command(CLI::App& app);
void add_file_commands(CLI::App& app);
void add_inspection_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_striping_commands(CLI::App& app);
void add_migrate_command(CLI::App& app);
void add_operator_commands(CLI::App& app);
void add_quota_commands(CLI::App& app);
void add_qos_commands(CLI::App& app);
void add_trash_commands(CLI::App& app);
void add_find_commands(CLI::App& app);
void add_lost_found_commands(CLI::App& app);
void add_key_commands(CLI::App& app);
void add_bench_commands(CLI::App& app);
void add_mount_command(CLI::App& app);
inline constexpr const char* kRunCommandName = "run";
void add_run_command(CLI::App& app);
// Makes `app` the program `mount.leasefs`.
void configure_mount_helper(CLI::App& app);

}  // namespace leasefs::cli
