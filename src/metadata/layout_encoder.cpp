#include "metadata/layout_encoder.h"

namespace leasefs::metadata {

LayoutEncoder::LayoutEncoder(Term& term, const Sessions& sessions, const Recalls& recalls,
                             const Grace& grace)
    : term_(term), sessions_(sessions), recalls_(recalls), grace_(grace) {
  term.add_observer([this](const Effects& effects) {
    for (const auto& change : effects.new_epochs) placement_cache_.erase(change.file_id);
    for (const auto& change : effects.changed_stripes) placement_cache_.erase(change.file_id);
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      const File* file = term_.state.find_file(removed.file_id);
      if (file == nullptr || file->layout_ids.empty()) placement_cache_.erase(removed.file_id);
    }
  });
}

void LayoutEncoder::encode_state(const Layout& layout, pb::Layout& message) {
  const File& file = term_.state.files.at(layout.file_id);
  const ClusterTime expiry = recalls_.limit_ticket_expiry(
      layout.id, sessions_.get_session(layout.client_id).ticket_expiry);
  ticket_.set_file_id(file.id);
  ticket_.set_client_id(layout.client_id);
  ticket_.set_layout_id(layout.id);
  ticket_.set_epoch(file.placement.epoch);
  ticket_.set_term(term_.number);
  ticket_.set_expiry(expiry);
  ticket_.set_stripe_unit(file.placement.stripe_unit);
  ticket_.set_stripe_count(file.stripes.size());
  ticket_.clear_segments();
  layout.segments.encode_segments(*ticket_.mutable_segments());
  ticket_.set_may_read(layout.may_read);

  message.set_layout_id(layout.id);
  message.set_file_id(file.id);
  message.set_term(term_.number);
  message.set_seqid(recalls_.get_seqid(layout, file));
  message.set_epoch(file.placement.epoch);
  *message.mutable_segments() = ticket_.segments();
  message.set_is_only_writer(file.only_writer_id == layout.id);
  message.set_may_stamp(grace_.may_stamp(file.id));
  message.set_ticket(sign_ticket(ticket_, term_.options.ticket_key));
  message.set_ticket_expiry(expiry);
}

void LayoutEncoder::append_state(const Layout& layout, pb::Lease& lease) {
  encode_state(layout, state_);
  auto& fields = *pb::Lease::GetReflection()->MutableUnknownFields(&lease);
  state_.SerializeToString(fields.AddLengthDelimited(pb::Lease::kLayoutsFieldNumber));
}

void LayoutEncoder::encode_layout(const Layout& layout, uint64_t known_epoch, pb::Layout& message) {
  encode_state(layout, message);
  const File& file = term_.state.files.at(layout.file_id);
  *message.mutable_view() = encode_view(file);
  if (known_epoch == file.placement.epoch) return;
  if (const pb::Placement* cached = find_value(placement_cache_, file.id)) {
    *message.mutable_placement() = *cached;
    return;
  }
  *message.mutable_placement() = encode_placement(file.placement);
  if (file.layout_ids.size() > 1) placement_cache_[file.id] = message.placement();
}

}  // namespace leasefs::metadata
