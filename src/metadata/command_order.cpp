#include "metadata/command_order.h"

#include "common/checksum.h"

namespace leasefs::metadata {

// The changes of earlier terms are unknown.
CommandOrder::CommandOrder(Term& term)
    : term_(term), loss_time_(term), change_times_(kSlotCount, term.get_time()) {}

ClusterTime& CommandOrder::get_slot(std::string_view subject) {
  return change_times_[compute_crc32c(subject) % kSlotCount];
}

stored::Mutation CommandOrder::make_reply_mutation(RequestKey key, std::string_view reply) {
  stored::Mutation mutation;
  stored::CommandReply& message = *mutation.mutable_add_command_reply();
  message.set_send_time(key.first);
  message.set_request_checksum(key.second);
  message.set_reply(std::string(reply));
  return mutation;
}

void CommandOrder::write_reply(RequestKey key, std::string_view reply) {
  stored::Record record;
  *record.add_mutations() = make_reply_mutation(key, reply);
  term_.write_record(std::move(record));
}

}  // namespace leasefs::metadata
