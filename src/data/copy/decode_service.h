// The server side of DecodeFragments. See journal/shard-rebuild.md.
#pragma once

#include "data/copy/fragment_fetcher.h"

namespace leasefs::data {

// Below the time after which the metadata server replaces a target that copies nothing.
inline constexpr Duration kDecodeTimeout = 5s;

class DecodeService {
 public:
  DecodeService(Runtime& runtime, rpc::Network& network)
      : runtime_(runtime), network_(network), window_(runtime) {}

  // `storage` only runs the computations.
  Task<Result<rpc::Response<pb::DecodeFragments>>> decode_fragments(
      Storage& storage, const pb::DecodeFragments::Request& request);

 private:
  Task<Status> fetch_cells(Storage& storage, const pb::DecodeFragments::Request& request,
                           FragmentDrafts& drafts);

  Runtime& runtime_;
  rpc::Network& network_;
  FetchWindow window_;                                   // Of all callers.
  std::map<std::string, rpc::ChannelPointer> channels_;  // By address.
};

}  // namespace leasefs::data
