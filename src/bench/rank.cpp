#include "bench/rank.h"

#include "bench/worker.h"

namespace leasefs::bench {

Target& Rank::get_target() const {
  return worker_.get_target();
}

std::shared_ptr<const FileContent> Rank::get_content(uint64_t generation) const {
  return worker_.get_content(generation);
}

Status Rank::connect_new_client() {
  client_.reset();
  ASSIGN_OR_RETURN(client_, get_target().connect_client(index_ + connection_count_++));
  return {};
}

void Rank::arrive_at_barrier(const std::string& phase) {
  wire::Arrival arrival;
  arrival.set_next_phase(phase);
  for (const auto& [name, values] : std::exchange(samples_, {})) {
    wire::Samples& samples = *arrival.add_samples();
    samples.set_name(name);
    samples.mutable_values()->Add(values.begin(), values.end());
  }
  for (std::string& mismatch : std::exchange(mismatches_, {})) {
    arrival.add_mismatches(std::move(mismatch));
  }
  last_barrier_released_ = worker_.add_arrival(arrival_count_++, arrival);
}

void Rank::wait_for_barriers() const {
  last_barrier_released_.wait();
}

bool Rank::are_barriers_released() const {
  return last_barrier_released_.wait_for(0s) == std::future_status::ready;
}

void Rank::record_mismatch(std::string description) {
  if (mismatches_.size() < kMaxMismatchCount) mismatches_.push_back(std::move(description));
}

void Rank::add_progress(uint64_t byte_count) const {
  if (role_ == RankRole::kWriter) worker_.add_progress(byte_count);
}

}  // namespace leasefs::bench
