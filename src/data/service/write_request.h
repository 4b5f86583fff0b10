// Decodes a WRITE, and makes the checks that need none of the server's state. Thread-safe.
#pragma once

#include "data/replica/replica_store.h"
#include "protocol/ticket.h"
#include "rpc/network.h"

namespace leasefs::data {

struct DecodedWrite {
  struct Part {
    size_t ticket_index = 0;
    ReplicaKey key;
    uint64_t original_size = 0;
    std::optional<PreparedBatch> batch;                // Unset if a check has failed.
    std::unique_ptr<pb::BlockTable> blocks_to_verify;  // Null if there are none.
    Status status;
  };

  pb::Write::Request request;  // Without its batches.
  Status status;               // If the WRITE is malformed, it has no tickets and parts.
  std::vector<Result<pb::Ticket>> tickets;
  std::vector<Part> parts;
  uint64_t payload_size = 0;
};

// `payload` and `checksums` are as in a received rpc::Frame.
std::shared_ptr<DecodedWrite> decode_write(pb::Write::Request request, BufferList payload,
                                           std::span<const uint32_t> checksums,
                                           const TicketKey& key);
// Replaces the ticket, and fails its parts that `renewal` does not permit.
void replace_ticket(DecodedWrite& write, size_t ticket_index, const pb::Ticket& renewal);

}  // namespace leasefs::data
