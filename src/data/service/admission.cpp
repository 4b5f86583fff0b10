#include "data/service/admission.h"

#include <absl/algorithm/container.h>

#include "data/service/request_checks.h"
#include "protocol/placement.h"
#include "rpc/key_name.h"

namespace leasefs::data {
namespace {

// How long an epoch is remembered after its last use. Fences alone make I/O safe; this memory keeps
// a delayed FileUpdate from removing a replica that a later epoch has assigned.
constexpr Duration kEpochRetention = 5min;
constexpr Duration kProgressRetention = 1s;  // Above the longest delay between a client's retries.
constexpr Duration kMaxFenceRetention = 24h * 365;
// A client needs one at a time.
constexpr size_t kMaxRenewalCount = 16'384;

// Returns true if the count of `key` has reached zero.
template <typename Map>
bool decrement_count(Map& counts, const typename Map::key_type& key) {
  const auto entry = counts.find(key);
  if (--entry->second > 0) return false;
  counts.erase(entry);
  return true;
}

}  // namespace

Admission::WriteGuard::WriteGuard(Admission& admission, const pb::Ticket& ticket, uint32_t stripe)
    : admission_(admission),
      key_(ticket.file_id(), stripe, ticket.epoch()),
      client_id_(ticket.client_id()) {
  ++admission_.write_counts_by_epoch_[key_];
  ++admission_.write_counts_by_client_[client_id_];
}

Admission::WriteGuard::~WriteGuard() {
  const bool is_epoch_drained = decrement_count(admission_.write_counts_by_epoch_, key_);
  const bool is_client_drained = decrement_count(admission_.write_counts_by_client_, client_id_);
  if (is_epoch_drained ||
      (is_client_drained && admission_.client_fence_expiries_.contains(client_id_))) {
    admission_.write_finished_.notify_all();
  }
}

void Admission::start_serving(const rpc::MetadataLink& link, uint64_t incarnation) {
  link_ = &link;
  incarnation_ = incarnation;
}

void Admission::extend_service(uint64_t term, ClusterTime serve_until) {
  service_limit_ = std::max(service_limit_, {term, serve_until});
}

Result<pb::Ticket> Admission::admit_ticket(std::string_view bytes, uint32_t stripe) {
  ASSIGN_OR_RETURN(pb::Ticket ticket, verify_ticket(bytes, key_));
  RETURN_IF_ERROR(check_ticket_stripe(ticket, stripe));
  RETURN_IF_ERROR(check_ticket(ticket));
  raise_epoch(ticket.file_id(), ticket.epoch());
  return ticket;
}

Status Admission::admit_write_ticket(const pb::Ticket& ticket) {
  RETURN_IF_ERROR(check_write_ticket(ticket));
  raise_epoch(ticket.file_id(), ticket.epoch());
  return {};
}

Status Admission::check_stripe_fence(const pb::Ticket& ticket, uint32_t stripe) const {
  const auto file = file_fences_.find(ticket.file_id());
  if (file == file_fences_.end()) return {};
  const auto fence = file->second.stripe_epochs.find(stripe);
  if (fence == file->second.stripe_epochs.end() || ticket.epoch() >= fence->second) return {};
  return make_error(ErrorCode::kFenced, "ticket epoch {} is below the epoch {} of stripe {}",
                    ticket.epoch(), fence->second, stripe);
}

const pb::Ticket* Admission::find_renewal(const std::string& bytes) const {
  const auto renewal = renewals_.find(bytes);
  return renewal == renewals_.end() ? nullptr : &renewal->second;
}

Status Admission::renew_ticket(const std::string& old_bytes, const std::string& new_bytes) {
  ASSIGN_OR_RETURN(const pb::Ticket old_ticket, verify_ticket(old_bytes, key_));
  ASSIGN_OR_RETURN(pb::Ticket new_ticket, verify_ticket(new_bytes, key_));
  if (old_ticket.layout_id() != new_ticket.layout_id() ||
      old_ticket.epoch() != new_ticket.epoch()) {
    return make_error(
        ErrorCode::kBadTicket,
        "a ticket of layout {} and epoch {} cannot renew one of layout {} and epoch {}",
        new_ticket.layout_id(), new_ticket.epoch(), old_ticket.layout_id(), old_ticket.epoch());
  }
  RETURN_IF_ERROR(check_write_ticket(new_ticket));
  if (renewals_.size() >= kMaxRenewalCount && !renewals_.contains(old_bytes)) {
    return make_error(ErrorCode::kRetryLater, "the data server already has {} ticket renewals",
                      kMaxRenewalCount);
  }
  renewals_[old_bytes] = std::move(new_ticket);
  return {};
}

Status Admission::check_ticket(const pb::Ticket& ticket) const {
  return check_ticket(ticket, get_epoch(ticket.file_id()));
}

Status Admission::check_write_ticket(const pb::Ticket& ticket) const {
  const auto file = file_fences_.find(ticket.file_id());
  return check_ticket(ticket, file == file_fences_.end() ? 0 : file->second.write_epoch);
}

Status Admission::check_ticket(const pb::Ticket& ticket, uint64_t min_epoch) const {
  if (ticket.epoch() < min_epoch) {
    return make_error(ErrorCode::kFenced, "ticket epoch {} is below the file's epoch {}",
                      ticket.epoch(), min_epoch);
  }
  if (client_fence_expiries_.contains(ticket.client_id())) {
    return make_error(ErrorCode::kFenced, "client {} was evicted", ticket.client_id());
  }
  if (link_ == nullptr) {
    return tl::unexpected(
        Error{.code = ErrorCode::kNotReady,
              .message = "the data server is starting or stopping",
              .is_progressing = runtime_.get_time() - startup_progress_time_ < kProgressRetention});
  }
  const LocalTime now = runtime_.get_time();
  const auto ticket_time = link_->get_clock().get_interval(ticket.term(), now);
  if (!ticket_time) {
    return make_error(ticket.term() < link_->get_term() ? ErrorCode::kFenced : ErrorCode::kNotReady,
                      "the data server has no clock for term {}", ticket.term());
  }
  if (ticket.expiry() <= ticket_time->latest) {
    return make_error(ErrorCode::kFenced, "the ticket of layout {} has expired",
                      ticket.layout_id());
  }
  const auto service_time = link_->get_clock().get_interval(service_limit_.first, now);
  if (!service_time || service_limit_.second <= service_time->latest) {
    return make_error(ErrorCode::kNotReady, "the data server has lost the metadata server");
  }
  return {};
}

Result<pb::ReadClocks::Reply> Admission::read_clocks() const {
  if (link_ == nullptr) {
    return make_error(ErrorCode::kNotReady, "the data server is starting or stopping");
  }
  pb::ReadClocks::Reply reply;
  for (const auto& [term, probes] : link_->get_probes_by_term()) {
    const auto interval = link_->get_clock().get_interval(term, runtime_.get_time());
    if (!interval) continue;
    pb::ReadClocks::Reading& reading = *reply.add_readings();
    reading.set_term(term);
    reading.set_earliest(interval->earliest);
    reading.set_latest(interval->latest);
    reading.set_has_fallen_behind(probes.has_fallen_behind);
  }
  return reply;
}

void Admission::set_key_revocation(const std::string& key_name, bool is_revoked) {
  if (is_revoked) {
    revoked_key_names_.insert(key_name);
  } else {
    revoked_key_names_.erase(key_name);
  }
}

Status Admission::check_key(const rpc::Peer& peer) const {
  const std::string name = rpc::format_key_name(peer);
  if (peer.role == rpc::Role::kServer || !revoked_key_names_.contains(name)) return {};
  return make_error(ErrorCode::kAccessDenied, "the key {} is revoked", name);
}

void Admission::apply_fence(const pb::Fence& fence) {
  Duration retention = std::clamp(Duration(fence.retention_ns()), 0ns, kMaxFenceRetention);
  retention += get_max_drift(retention);
  if (fence.file_id() != 0) {
    FileFence& file =
        raise_epoch(fence.file_id(), fence.epoch(), std::max(retention, kEpochRetention));
    if (fence.stripes().empty()) file.write_epoch = std::max(file.write_epoch, fence.epoch());
    for (const uint32_t stripe : fence.stripes()) {
      uint64_t& epoch = file.stripe_epochs[stripe];
      epoch = std::max(epoch, fence.epoch());
    }
  }
  if (fence.client_id() != 0) {
    LocalTime& expiry = client_fence_expiries_[fence.client_id()];
    expiry = std::max(expiry, runtime_.get_time() + retention);
  }
}

void Admission::raise_epoch(FileId file_id, uint64_t epoch) {
  raise_epoch(file_id, epoch, kEpochRetention);
}

Admission::FileFence& Admission::raise_epoch(FileId file_id, uint64_t epoch, Duration retention) {
  FileFence& fence = file_fences_[file_id];
  fence.epoch = std::max(fence.epoch, epoch);
  if (epoch == kDeletedEpoch) fence.write_epoch = epoch;
  fence.expiry = std::max(fence.expiry, runtime_.get_time() + retention);
  return fence;
}

uint64_t Admission::get_epoch(FileId file_id) const {
  const auto found = file_fences_.find(file_id);
  return found == file_fences_.end() ? 0 : found->second.epoch;
}

bool Admission::has_running_write(const pb::Fence& fence) const {
  for (auto entry = write_counts_by_epoch_.lower_bound({fence.file_id(), 0, 0});
       entry != write_counts_by_epoch_.end(); ++entry) {
    const auto [file_id, stripe, epoch] = entry->first;
    if (file_id != fence.file_id()) break;
    if (epoch < fence.epoch() &&
        (fence.stripes().empty() || absl::c_linear_search(fence.stripes(), stripe))) {
      return true;
    }
  }
  return write_counts_by_client_.contains(fence.client_id());
}

Task<> Admission::drain_writes(pb::Fence fence) {
  while (has_running_write(fence)) co_await write_finished_.wait();
}

Task<> Admission::drain_all_writes() {
  while (!write_counts_by_epoch_.empty()) co_await write_finished_.wait();
}

void Admission::prune_fences() {
  absl::erase_if(renewals_,
                 [this](const auto& entry) { return !check_write_ticket(entry.second); });
  const LocalTime now = runtime_.get_time();
  absl::erase_if(file_fences_, [&](const auto& entry) { return entry.second.expiry < now; });
  absl::erase_if(client_fence_expiries_, [&](const auto& entry) {
    return entry.second < now && !write_counts_by_client_.contains(entry.first);
  });
}

}  // namespace leasefs::data
