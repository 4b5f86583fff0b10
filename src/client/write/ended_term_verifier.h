// Verifies stamps whose term has ended before a probe could, by comparing this client's interval
// for that term with those of the data servers, or else with the new metadata server's. See
// journal/bugs/stopped-clocks.md.
#pragma once

#include "client/links/data_server_pool.h"
#include "rpc/metadata_link.h"

namespace leasefs::client {

class EndedTermVerifier {
 public:
  EndedTermVerifier(Runtime& runtime, rpc::MetadataLink& link, DataServerPool& pool)
      : runtime_(runtime), link_(link), pool_(pool), finished_(runtime) {}

  void record_stamp(uint64_t term) {
    required_probe_numbers_[term] = link_.get_next_probe_number();
  }
  // Starts to verify each ended term that has answered no probe since its last stamp. A
  // contradiction counts as a clock violation of the link.
  void start_verification();
  // The same, and waits until no verification is running. Fails after `timeout`.
  Task<Status> finish_verification(Duration timeout);

 private:
  struct Evidence {
    bool has_answer = false;
    bool is_conclusive = false;
    bool is_server_pending = false;  // One that is up has not answered.
    Duration clock_error{};          // As from ClusterClock::add_sample().
  };

  Task<> verify_term(uint64_t term);
  Task<Evidence> collect_evidence(uint64_t term, Duration timeout);
  Task<Status> query_server(DataServerLink& server, uint64_t term, Duration timeout,
                            Evidence& evidence);
  Task<Evidence> query_metadata_server(uint64_t term);
  void compare_readings(const pb::ReadClocks::Reply& reply, uint64_t term, LocalTime send_time,
                        Evidence& evidence) const;

  Runtime& runtime_;
  rpc::MetadataLink& link_;
  DataServerPool& pool_;
  // By term, the number of the first probe to start after its last stamp.
  std::map<uint64_t, uint64_t> required_probe_numbers_;
  size_t running_count_ = 0;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
