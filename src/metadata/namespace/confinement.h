// Restricts the holder of a per-user key to the rights of that user. Any other key may act as user
// 0, so its claims need no check.
#pragma once

#include "metadata/namespace/group_cache.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

// The locations that `request` names.
template <typename Request>
std::vector<const pb::Location*> list_locations(const Request& request) {
  if constexpr (requires { request.location(); }) {
    return {&request.location()};
  } else if constexpr (requires { request.target(); }) {
    return {&request.source(), &request.target()};
  } else if constexpr (
      requires { request.subject(); } || requires { request.selection(); } ||
      requires { request.items(); }) {
    return {&pb::Location::default_instance()};  // Their paths start at the root.
  } else {
    return {};
  }
}

class Confinement {
 public:
  explicit Confinement(Term& term) : term_(term), groups_(term) {}

  // Replaces the groups that the caller claims. A request without `locations` is subject to no
  // permission bits, so it gets no group and never waits for the user database.
  Task<Status> assign_groups(Caller& caller, std::vector<const pb::Location*> locations);
  // Checks that the caller may start a path at the base of each of `locations`: it can search the
  // directories from the root to that inode, has the file open, or presents an access proof.
  [[nodiscard]] Status check_bases(const Caller& caller,
                                   const std::vector<const pb::Location*>& locations) const;
  // Lets the caller's client return to the inode whatever happens to the directories above it, as
  // an open descriptor or a working directory does.
  void add_access_proof(const Caller& caller, pb::Attributes& attributes) const;

 private:
  [[nodiscard]] std::string compute_access_proof(const Caller& caller, FileId file_id) const;
  [[nodiscard]] bool is_accessible(const Caller& caller, const pb::Location& location) const;

  Term& term_;
  GroupCache groups_;
};

}  // namespace leasefs::metadata
