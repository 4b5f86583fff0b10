// What the active server runs in place of the ActiveService while a restore is pending. It serves
// no client and sends no FileUpdate, so no replica is written, copied or deleted. It ends its term
// once the restore is finished.
#pragma once

#include <set>

#include "metadata/term.h"
#include "protocol/admin.pb.h"
#include "protocol/layout.pb.h"
#include "protocol/restore.pb.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

class RestoreService {
 public:
  // Adds its handlers to `dispatcher`, which must be destroyed before this object.
  RestoreService(Runtime& runtime, journal::Journal& journal, State& state,
                 const MetadataServerOptions& options, Metrics& metrics, uint64_t term,
                 rpc::Dispatcher& dispatcher);

  Term& get_term() { return term_; }
  void update_gauges() { term_.metrics.set_health(build_status()); }

 private:
  template <typename M>
  using Outcome = Task<Result<rpc::Response<M>>>;
  using Channels = std::map<ServerId, rpc::ChannelPointer>;

  struct Registration {
    rpc::ChannelPointer channel;  // Null if the last REGISTER was refused.
    pb::RestoreIdentity restore;  // Of its disks.
    std::string refusal;

    [[nodiscard]] bool is_connected() const { return channel && channel->is_open(); }
  };
  struct Attempt {
    uint64_t id = 0;
    pb::FinishRestore::Reply progress;
    std::optional<Status> result;
    std::set<std::string> silent_names;  // Connected servers that have not described their disks.
  };

  Outcome<pb::Register> register_server(rpc::Call<pb::Register> call);
  [[nodiscard]] pb::GetStatus::Reply build_status() const;
  Outcome<pb::GetStatus> get_status(rpc::Call<pb::GetStatus> call);
  Outcome<pb::FinishRestore> finish_restore(rpc::Call<pb::FinishRestore> call);

  [[nodiscard]] Status check_unique_number(const pb::Register::Request& request) const;
  Status journal_server(const pb::Register::Request& request);
  [[nodiscard]] std::string describe_absence(const std::string& name) const;
  // Fails with the servers and disks that are neither present nor abandoned.
  Task<Result<Channels>> check_servers(const pb::FinishRestore::Request& request);
  Task<Result<Channels>> wait_for_servers(const pb::FinishRestore::Request& request);
  Task<Status> compare_and_finish(const pb::FinishRestore::Request& request);
  Task<> run_attempt(pb::FinishRestore::Request request);
  Task<> maintain_time_ceiling();

  journal::Journal& journal_;
  Term term_;
  std::map<std::string, Registration> registrations_;  // By server name.
  std::optional<Attempt> attempt_;
  Condition attempt_finished_{term_.runtime};
  TaskScope scope_;
};

}  // namespace leasefs::metadata
