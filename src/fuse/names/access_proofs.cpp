#include "fuse/names/access_proofs.h"

namespace leasefs::fuse {

void AccessProofs::add_reference(const pb::Attributes& attributes) {
  if (attributes.access_proof().empty()) return;
  const MutexLock lock(mutex_);
  Entry& entry = entries_[attributes.file_id()];
  entry.proof = attributes.access_proof();
  ++entry.lookup_count;
}

void AccessProofs::remove_references(uint64_t file_id, uint64_t lookup_count) {
  const MutexLock lock(mutex_);
  const auto position = entries_.find(file_id);
  if (position == entries_.end()) return;
  if (position->second.lookup_count <= lookup_count) return entries_.erase(position);
  position->second.lookup_count -= lookup_count;
}

void AccessProofs::attach_proof(pb::Location& location) {
  const MutexLock lock(mutex_);
  const auto position = entries_.find(location.base_id());
  if (position != entries_.end()) location.set_access_proof(position->second.proof);
}

}  // namespace leasefs::fuse
