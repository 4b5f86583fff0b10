#include "data/service/fair_queue.h"

#include <algorithm>

namespace leasefs::data {
namespace {

// Beyond this many, idle jobs are forgotten together with the charge for their last transfer.
constexpr size_t kMaxIdleJobCount = 1024;

}  // namespace

FairQueue::Position FairQueue::add_transfer(uint64_t transfer_id, const pb::JobShare& share,
                                            uint64_t virtual_duration) {
  if (jobs_.size() > 2 * waiting_jobs_.size() + kMaxIdleJobCount) {
    std::erase_if(jobs_, [](const auto& entry) { return entry.second.transfers.empty(); });
  }
  Job& job = jobs_[share.id()];
  job.weight = std::max(share.weight(), 1U);
  if (job.transfers.empty()) {
    job.start_time = std::max(job.start_time, virtual_time_);
    waiting_jobs_.emplace(job.start_time, share.id());
  }
  return {.job_id = share.id(),
          .transfer = job.transfers.emplace(job.finish_time + virtual_duration, transfer_id)};
}

void FairQueue::expedite_transfer(Position& position) {
  if (position.is_urgent) return;
  const uint64_t transfer_id = position.transfer->second;
  Transfers& transfers = jobs_.at(position.job_id).transfers;
  transfers.erase(position.transfer);
  position.is_urgent = true;
  position.transfer = transfers.emplace(0, transfer_id);
}

void FairQueue::remove_transfer(const Position& position) {
  Job& job = jobs_.at(position.job_id);
  job.transfers.erase(position.transfer);
  if (job.transfers.empty()) waiting_jobs_.erase({job.start_time, position.job_id});
}

void FairQueue::grant_transfer(const Position& position, uint64_t byte_count) {
  Job& job = jobs_.at(position.job_id);
  job.finish_time = std::max(job.finish_time, position.transfer->first);
  virtual_time_ = std::max(virtual_time_, job.start_time);
  remove_transfer(position);
  charge_job(position.job_id, byte_count);
}

void FairQueue::charge_job(uint64_t job_id, uint64_t byte_count) {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end()) return;
  Job& job = entry->second;
  auto waiting_job = waiting_jobs_.extract({job.start_time, job_id});
  job.start_time += static_cast<double>(byte_count) / job.weight;
  if (waiting_job.empty()) return;
  waiting_job.value().first = job.start_time;
  waiting_jobs_.insert(std::move(waiting_job));
}

uint64_t FairQueue::get_next_transfer_id() const {
  return jobs_.at(waiting_jobs_.begin()->second).transfers.begin()->second;
}

}  // namespace leasefs::data
