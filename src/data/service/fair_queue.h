// Orders the transfers that wait for a link: jobs by their weights, then the transfers of each job.
// See journal/job-shares.md.
#pragma once

#include <map>
#include <set>

#include "protocol/data.pb.h"

namespace leasefs::data {

// Jobs are served by start-time fair queueing, so one that was idle goes next and has no credit for
// its idle time. Within a job it is self-clocked fair queueing: a small transfer overtakes large
// ones, but cannot starve them. Urgent transfers precede the others of their job.
class FairQueue {
  using Transfers = std::multimap<uint64_t, uint64_t>;  // Transfer ids by virtual finish time.

 public:
  struct Position {
    uint64_t job_id = 0;
    bool is_urgent = false;
    Transfers::iterator transfer;
  };

  // `virtual_duration` is in bytes, and orders only the transfers of one job.
  Position add_transfer(uint64_t transfer_id, const pb::JobShare& share, uint64_t virtual_duration);
  void expedite_transfer(Position& position);
  void remove_transfer(const Position& position);
  // Removes the transfer, and charges its job.
  void grant_transfer(const Position& position, uint64_t byte_count);
  // For bytes beyond those of a grant.
  void charge_job(uint64_t job_id, uint64_t byte_count);

  [[nodiscard]] bool is_empty() const { return waiting_jobs_.empty(); }
  // The queue must not be empty.
  [[nodiscard]] uint64_t get_next_transfer_id() const;

 private:
  struct Job {
    uint32_t weight = 1;
    double start_time = 0;  // Of its next transfer, in bytes per unit of weight.
    Transfers transfers;
    uint64_t finish_time = 0;  // In bytes: that of its latest granted transfer.
  };

  std::map<uint64_t, Job> jobs_;
  std::set<std::pair<double, uint64_t>> waiting_jobs_;  // Those with transfers, by start_time.
  double virtual_time_ = 0;                             // The start_time of the latest grant.
};

}  // namespace leasefs::data
