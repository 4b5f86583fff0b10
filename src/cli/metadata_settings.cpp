#include "cli/metadata_settings.h"

#include <cstdlib>

#include "protocol/redundancy_scheme.h"
#include "rpc/address.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kMaxDefaultMetadataThreadCount = 8;
constexpr uint64_t kMaxSnapshotEntryCount = 1'000'000;
// Shorter intervals expire on healthy nodes, during a failover or between two heartbeats.
constexpr Duration kMinLease = 1s;
constexpr Duration kMinFailureTimeout = 500ms;
constexpr Duration kMaxTimeout = 1h;

Status check_timeout(std::string_view key, Duration value, Duration minimum) {
  if (value >= minimum && value <= kMaxTimeout) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {} s; it must be between {} s and {} s",
                    key, convert_to_seconds(value), convert_to_seconds(minimum),
                    convert_to_seconds(kMaxTimeout));
}

}  // namespace

void MetadataSettings::add_to(Settings& settings) {
  server.add_to(settings, kMaxDefaultMetadataThreadCount);
  settings.add_setting("etcd_endpoints", etcd_endpoints, "HOST:CLIENT_PORT of every etcd member",
                       Settings::Presence::kRequired);
  settings.add_setting("lease", options.lease, "Validity of tickets, and deadline of a recall");
  settings.add_setting("eviction_timeout", eviction_timeout,
                       "Time for which a silent client keeps what nobody else needs; 0 selects "
                       "120s, or the lease if that is longer");
  settings.add_setting("mirrors", mirror_count, "Replicas of each stripe of a new file");
  settings.add_size_setting("stripe_unit", stripe_unit, "Default stripe unit of a new file");
  settings.add_setting("failure_timeout", options.failure_timeout,
                       "Silence after which a data server is down");
  settings.add_setting("repair_delay", options.repair_delay,
                       "Downtime of a data server after which idle files are repaired");
  settings.add_setting("move_delay", options.move_delay,
                       "Time that a drain or rebalance waits for the writers of a file to close");
  settings.add_setting("snapshot_entries", options.journal.snapshot_entry_count,
                       "Journal entries between two snapshots");
}

Result<metadata::MetadataServerOptions> MetadataSettings::build_options() const {
  RETURN_IF_ERROR(rpc::check_addresses("etcd_endpoints", etcd_endpoints));
  RETURN_IF_ERROR(check_timeout("lease", options.lease, kMinLease));
  RETURN_IF_ERROR(check_timeout("failure_timeout", options.failure_timeout, kMinFailureTimeout));
  RETURN_IF_ERROR(check_range("mirrors", mirror_count, 1, kMaxMirrorCount));
  RETURN_IF_ERROR(check_range("stripe_unit", stripe_unit, kMinStripeUnit, kMaxStripeUnit));
  RETURN_IF_ERROR(check_range("snapshot_entries", options.journal.snapshot_entry_count, 1,
                              kMaxSnapshotEntryCount));
  metadata::MetadataServerOptions result = options;
  if (eviction_timeout != 0s) {
    RETURN_IF_ERROR(check_timeout("eviction_timeout", eviction_timeout, options.lease));
    result.eviction_timeout = eviction_timeout;
  }
  result.name = server.name;
  result.listen_address = server.listen_address;
  result.advertised_address = server.replace_wildcard_host().value_or(server.listen_address);
  result.mirror_count = mirror_count;
  result.stripe_unit = stripe_unit;
  const char* test_switch = std::getenv("LEASEFS_TEST_ERASURE_CODING");
  result.allows_erasure_coding = test_switch != nullptr && std::string_view(test_switch) == "1";
  return result;
}

}  // namespace leasefs::cli
