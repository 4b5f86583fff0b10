// One open disk: its replicas and the background tasks that maintain them.
#pragma once

#include <list>

#include "data/copy/copier.h"
#include "data/disk/disk_probe.h"
#include "data/replica/maintenance.h"
#include "data/replica/reclaimer.h"

namespace leasefs::data {

// A task that uses the store's replicas must hold a DiskPointer, unless the store owns the task.
class DiskStore {
 public:
  // Counts a part of a WRITE for the fences and for the backlog. A stall of the disk abandons the
  // write, so that it delays neither a fence nor the writes to other disks.
  class [[nodiscard]] RunningWrite {
   public:
    using AbandonCallback = absl::AnyInvocable<void(Status)>;

    RunningWrite(DiskStore& disk, ReplicaKey key, const pb::Ticket& ticket, rpc::Channel& channel,
                 uint64_t byte_count, AbandonCallback on_abandon);
    RunningWrite(const RunningWrite&) = delete;
    ~RunningWrite() { release_counts(); }

    // Returns false if the write was abandoned.
    bool finish_write();

   private:
    friend class DiskStore;
    void release_counts();

    DiskStore& disk_;
    ReplicaKey key_;
    uint64_t byte_count_;
    AbandonCallback on_abandon_;
    LocalTime start_time_;
    std::optional<Admission::WriteGuard> guard_;  // Unset once released.
    std::list<RunningWrite*>::iterator position_;
  };

  // Invokes a callback at each stall of the disk during its lifetime. The callback must not
  // destroy an observer.
  class [[nodiscard]] StallObserver {
   public:
    StallObserver(DiskStore& disk, Callback on_stall)
        : disk_(disk),
          position_(
              disk.stall_callbacks_.insert(disk.stall_callbacks_.end(), std::move(on_stall))) {}
    StallObserver(const StallObserver&) = delete;
    ~StallObserver() { disk_.stall_callbacks_.erase(position_); }

   private:
    DiskStore& disk_;
    std::list<Callback>::iterator position_;
  };

  DiskStore(SharedContext& shared, std::string path, std::shared_ptr<Disk> disk);

  // Reads the identity and registers the stored replicas.
  Task<Status> load_directory();

  // While it is stalled, the disk refuses requests, and its written replicas count as failed.
  void set_stalled(bool is_stalled);
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // Fails with kNotReady while the disk is stalled.
  [[nodiscard]] Status check_responsive() const;
  // As check_responsive(). A refusal has the replica reported as failed.
  Status admit_write(ReplicaKey key);
  // Replica::make_report(), with the failures that only the disk knows of. `has_other_space` is
  // true if the server as a whole is not full.
  [[nodiscard]] std::optional<pb::ReplicaReport> make_report(const Replica& replica,
                                                             bool has_other_space) const;

  void start_scrub();
  [[nodiscard]] const pb::ScrubProgress& get_scrub_progress() const { return scrub_progress_; }

  [[nodiscard]] const std::string& get_path() const { return path_; }
  // pb::DiskIdentity::generation, as the disk was found.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  [[nodiscard]] DiskContext& get_context() { return context_; }
  [[nodiscard]] Storage& get_storage() { return context_.storage; }
  [[nodiscard]] ReplicaTable& get_replicas() { return context_.replicas; }
  [[nodiscard]] DiskProbe& get_probe() { return probe_; }
  [[nodiscard]] Copier& get_copier() { return copier_; }
  [[nodiscard]] Maintenance& get_maintenance() { return maintenance_; }

 private:
  void record_refused_write(ReplicaKey key);
  Task<> forward_urgent_reports();
  Task<> run_scrub();

  std::string path_;
  std::shared_ptr<Disk> disk_;
  DiskContext context_;
  uint64_t generation_ = 0;
  bool is_stalled_ = false;
  std::list<RunningWrite*> running_writes_;
  std::list<Callback> stall_callbacks_;
  absl::btree_set<ReplicaKey> refused_keys_;  // With writes that the present stall has failed.
  pb::ScrubProgress scrub_progress_;
  DiskProbe probe_{context_.storage};
  Copier copier_{context_};
  Maintenance maintenance_{context_};
  Reclaimer reclaimer_{context_};
  TaskScope scope_;
};
using DiskPointer = std::shared_ptr<DiskStore>;

}  // namespace leasefs::data
