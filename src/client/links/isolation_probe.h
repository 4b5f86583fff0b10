// Distinguishes a fault of this client's own network from an unreachable data server.
#pragma once

#include "client/links/data_server_link.h"

namespace leasefs::client {

class IsolationProbe {
 public:
  // `links` must outlive the probe.
  IsolationProbe(Runtime& runtime, std::map<ServerId, DataServerLink>& links)
      : runtime_(runtime), links_(links), ping_finished_(runtime) {}

  // Returns true if most of a sample of the servers that are up answer no PING. Failed writes
  // cannot show that, because a writer blocks on the first few. Callers share a recent result.
  Task<bool> detect_isolation();

 private:
  void start_pings();
  Task<> ping_server(DataServerLink& link);

  Runtime& runtime_;
  std::map<ServerId, DataServerLink>& links_;
  LocalTime next_start_time_ = LocalTime::min();
  size_t sample_size_ = 0;
  size_t reply_count_ = 0;
  Condition ping_finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
