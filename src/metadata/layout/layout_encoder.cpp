#include "metadata/layout/layout_encoder.h"

#include "metadata/layout/serialized_field.h"
namespace leasefs::metadata {

LayoutEncoder::LayoutEncoder(Term& term, const Sessions& sessions, Recalls& recalls,
                             const Grace& grace, StampLeases& stamp_leases)
    : term_(term),
      sessions_(sessions),
      recalls_(recalls),
      grace_(grace),
      stamp_leases_(stamp_leases),
      view_leases_(recalls.get_view_leases()) {
  term.add_observer([this](const Effects& effects) {
    for (const auto& change : effects.new_epochs) shared_parts_.erase(change.file_id);
    for (const auto& change : effects.changed_stripes) shared_parts_.erase(change.file_id);
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      const File* file = term_.state.find_file(removed.file_id);
      if (file == nullptr || file->layout_ids.empty()) shared_parts_.erase(removed.file_id);
    }
  });
}

void LayoutEncoder::build_state(const Layout& layout) {
  const File& file = term_.state.files.at(layout.file_id);
  const ClusterTime expiry = recalls_.limit_ticket_expiry(
      layout.id, sessions_.get_session(layout.client_id).ticket_expiry);
  ticket_.set_file_id(file.get_storage_id());
  ticket_.set_migrated_file_id(file.foreign_storage_id != 0 ? file.id : 0);
  ticket_.set_client_id(layout.client_id);
  ticket_.set_layout_id(layout.id);
  ticket_.set_epoch(file.placement.epoch);
  ticket_.set_term(term_.number);
  ticket_.set_expiry(expiry);
  ticket_.set_stripe_unit(file.placement.stripe_unit);
  ticket_.set_stripe_count(file.stripes.size());
  if (file.placement.scheme.is_erasure_coded()) {
    *ticket_.mutable_scheme() = encode_scheme(file.placement.scheme);
  } else {
    ticket_.clear_scheme();
  }
  ticket_.set_may_read(layout.may_read);
  ticket_.set_may_write(layout.may_write);
  if (segments_ != layout.segments) {
    segments_ = layout.segments;
    ticket_.clear_segments();
    segments_.encode_segments(*ticket_.mutable_segments());
    *state_.mutable_segments() = ticket_.segments();
  }

  state_.set_layout_id(layout.id);
  state_.set_file_id(file.id);
  state_.set_storage_id(file.foreign_storage_id);
  state_.set_is_superseded(layout.is_superseded);
  state_.set_is_idle(layout.is_idle);
  state_.set_term(term_.number);
  state_.set_seqid(recalls_.get_seqid(layout, file));
  state_.set_epoch(file.placement.epoch);
  state_.set_is_only_writer(file.only_writer_id == layout.id);
  state_.set_may_stamp(grace_.may_stamp(file.id));
  stamp_leases_.encode_margin(file.id, *state_.mutable_stamp_margin());
  state_.set_ticket(sign_ticket(ticket_, term_.options.ticket_key));
  state_.set_ticket_expiry(expiry);
}

void LayoutEncoder::encode_state(const Layout& layout, pb::Layout& message) {
  build_state(layout);
  message = state_;
}

size_t LayoutEncoder::append_state(const Layout& layout, pb::Lease& lease) {
  build_state(layout);
  state_.SerializeToString(&add_serialized_field(lease, pb::Lease::kLayoutsFieldNumber));
  return state_.GetCachedSize();
}

void LayoutEncoder::encode_layout(const Layout& layout, uint64_t known_epoch, pb::Layout& message) {
  encode_unleased_layout(layout, known_epoch, message);  // Its time precedes the view lease.
  message.set_view_lease_ns(view_leases_.grant_lease(layout, message.ticket_expiry()).count());
}

void LayoutEncoder::encode_unleased_layout(const Layout& layout, uint64_t known_epoch,
                                           pb::Layout& message) {
  encode_state(layout, message);
  message.set_time(term_.get_time());
  const File& file = term_.state.files.at(layout.file_id);
  SharedParts uncached_parts;
  SharedParts& parts = file.layout_ids.size() > 1 ? shared_parts_[file.id] : uncached_parts;
  if (std::exchange(parts.view_change_count, file.change_count) != file.change_count) {
    encode_view(file).SerializeToString(&parts.view);
  }
  add_serialized_field(message, pb::Layout::kViewFieldNumber) = parts.view;
  if (known_epoch == file.placement.epoch) return;
  if (parts.placement.empty()) {
    encode_placement(file.placement, PlacementForm::kCompact).SerializeToString(&parts.placement);
  }
  add_serialized_field(message, pb::Layout::kPlacementFieldNumber) = parts.placement;
}

}  // namespace leasefs::metadata
