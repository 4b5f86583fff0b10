// Verifies stamps whose term has ended before a probe could, by comparing this client's interval
// for that term with those of the data servers, or else with what the metadata servers have stored.
// See journal/trusted-clocks.md.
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
  // The number of terms whose stamps no server could verify.
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }
  // False if the link has recorded a clock violation since.
  [[nodiscard]] bool is_failure_latest() const {
    return violation_count_at_failure_ == link_.get_clock_violation_count();
  }

 private:
  using MetadataChannels = std::vector<rpc::ChannelPointer>;
  struct Evidence {
    bool has_data_server_answer = false;
    bool has_metadata_server_answer = false;
    bool is_conclusive = false;
    bool has_agreeing_estimate = false;
    bool is_server_pending = false;  // One that may have the clock has not answered.
    Duration clock_error{};          // As from ClusterClock::add_sample().
  };

  Task<> verify_term(uint64_t term);
  Task<Evidence> collect_evidence(uint64_t term, Duration timeout, MetadataChannels& channels);
  Task<Status> query_server(DataServerLink& server, uint64_t term, Duration timeout,
                            Evidence& evidence);
  Task<Status> query_metadata_server(rpc::ChannelPointer channel, uint64_t term, Duration timeout,
                                     Evidence& evidence);
  void compare_readings(const pb::ReadClocks::Reply& reply, uint64_t term, LocalTime send_time,
                        Evidence& evidence) const;

  Runtime& runtime_;
  rpc::MetadataLink& link_;
  DataServerPool& pool_;
  // By term, the number of the first probe to start after its last stamp.
  std::map<uint64_t, uint64_t> required_probe_numbers_;
  size_t running_count_ = 0;
  uint64_t failure_count_ = 0;
  std::optional<uint64_t> violation_count_at_failure_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
