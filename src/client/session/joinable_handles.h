// Finds the writable SharedHandle that an open may join.
#pragma once

#include "client/session/shared_handle.h"

namespace leasefs::client {

// A path is only a hint: the metadata server checks that the layout belongs to the file.
class JoinableHandles {
 public:
  // Lists `shared` under its file id, and under the `location` by which it was opened.
  void add_handle(const std::shared_ptr<SharedHandle>& shared, const pb::Location& location);
  // Does nothing if `shared` is not listed.
  void remove_handle(const SharedHandle& shared);
  // Returns the newest handle that `request` may join, or an empty Use.
  [[nodiscard]] SharedHandle::Use find_handle(const pb::Open::Request& request,
                                              const OpenOptions& options) const;

 private:
  using Key = std::pair<FileId, std::string>;  // As in pb::Location.
  using HandleMap = std::multimap<Key, std::weak_ptr<SharedHandle>>;

  HandleMap handles_;  // Equal keys are in the order of insertion.
  std::multimap<const SharedHandle*, HandleMap::iterator> positions_;
};

}  // namespace leasefs::client
