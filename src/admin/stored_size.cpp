#include "admin/stored_size.h"

#include <set>

#include "protocol/placement.h"

namespace leasefs::admin {

Result<StoredSizeReader> StoredSizeReader::create(AdminClient& admin_client) {
  ASSIGN_OR_RETURN(const auto server_map, admin_client.call<pb::GetServers>({}));
  StoredSizeReader reader(admin_client);
  for (const pb::ServerAddress& server : server_map.servers()) {
    if (server.is_up()) reader.addresses_[server.server_id()] = server.address();
  }
  return reader;
}

Result<uint64_t> StoredSizeReader::read_stored_bytes(FileId file_id) {
  pb::Location location;
  location.set_base_id(file_id);
  const auto layout = admin_client_->describe_layout(std::move(location));
  if (has_error(layout, ErrorCode::kNotFound) || has_error(layout, ErrorCode::kStaleFile)) return 0;
  RETURN_IF_ERROR(layout);
  ASSIGN_OR_RETURN(const Placement placement, decode_placement(layout->placement()));
  const uint32_t source_count = placement.scheme.data_shard_count;
  const auto& versions = layout->view().stripe_versions();
  std::vector<AdminClient::DataServerCall<pb::InspectReplica>> calls;
  for (int stripe = 0; stripe < std::min<int>(placement.stripes.size(), versions.size());
       ++stripe) {
    if (versions[stripe] == 0) continue;
    std::set<uint32_t> shard_indexes;
    for (const auto& [server_id, state, shard_index] : placement.stripes[stripe].replicas) {
      if (shard_indexes.size() == source_count || state != pb::REPLICA_IN_SYNC ||
          !addresses_.contains(server_id) || !shard_indexes.insert(shard_index).second) {
        continue;
      }
      auto& call = calls.emplace_back();
      call.address = addresses_.at(server_id);
      call.request.set_file_id(get_storage_id(layout->attributes()));
      call.request.set_stripe(stripe);
    }
    if (shard_indexes.empty()) {
      return make_error(ErrorCode::kIo, "stripe {} has no replica that is in sync and up", stripe);
    }
    if (shard_indexes.size() < source_count) {
      return make_error(ErrorCode::kIo, "stripe {} has {} of the {} needed shards in sync and up",
                        stripe, shard_indexes.size(), source_count);
    }
  }
  uint64_t stored_bytes = 0;
  for (const auto& response :
       admin_client_->call_data_servers<pb::InspectReplica>(std::move(calls))) {
    RETURN_IF_ERROR(response);
    stored_bytes += response->reply.stored_bytes();
  }
  return stored_bytes;
}

}  // namespace leasefs::admin
