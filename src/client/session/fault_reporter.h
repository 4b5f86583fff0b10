// Reports the data servers that fail one layout's calls to the metadata server, with LAYOUTERROR.
#pragma once

#include <set>
#include <utility>

#include "common/result.h"
#include "common/task.h"
#include "protocol/limits.h"

namespace leasefs::client {

class Layout;

enum class ServerFault { kFailed, kFull, kSuspected };

class FaultReporter {
 public:
  explicit FaultReporter(Layout& layout) : layout_(layout) {}

  // Sends LAYOUTERROR in the background, unless it has just been sent with the same arguments.
  void report_failed_server(ServerId server_id, ServerFault fault);
  // Sends LAYOUTERROR. With kFull, fails with kNoSpace if no other server has room.
  Task<Status> report_server(ServerId server_id, ServerFault fault);
  // Called after such a failure. Returns false once they have lasted for half of operation_timeout,
  // which leaves the rest of it to the commit.
  bool extend_space_wait();
  // Called when a server has stored a batch that it had refused with kNoSpace.
  void end_space_wait() { last_refusal_time_.reset(); }

 private:
  Task<> report_in_background(ServerId server_id, ServerFault fault);

  Layout& layout_;
  // By fault too: a suspicion, which may be ignored, must not suppress the report of a failure.
  std::set<std::pair<ServerId, ServerFault>> recent_reports_;
  std::optional<LocalTime> last_refusal_time_;
  LocalTime space_wait_start_time_;
  TaskScope scope_;
};

}  // namespace leasefs::client
