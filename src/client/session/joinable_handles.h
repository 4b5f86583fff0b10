// Finds the writable SharedHandle that an open may join.
#pragma once

#include "client/session/shared_handle.h"

namespace leasefs::client {

// A name is only a hint: the metadata server checks that the layout belongs to the file.
class JoinableHandles {
 public:
  // Lists `shared` under its file id, and under the last name of the `location` by which it was
  // opened.
  void add_handle(const std::shared_ptr<SharedHandle>& shared, const pb::Location& location);
  // Does nothing if `shared` is not listed.
  void remove_handle(const SharedHandle& shared);
  // Returns a handle that `request` may join, or an empty Use. It prefers one with the same
  // location, and then the newest.
  [[nodiscard]] SharedHandle::Use find_handle(const pb::Open::Request& request,
                                              const OpenOptions& options) const;

 private:
  using Key = std::pair<FileId, std::string>;  // A file id or a name.
  struct Entry {
    std::weak_ptr<SharedHandle> shared;
    FileId base_id = 0;  // This and `path` are from the location.
    std::string path;
  };
  using HandleMap = std::multimap<Key, Entry>;

  static Key make_key(const pb::Location& location);

  HandleMap handles_;  // Equal keys are in the order of insertion.
  std::multimap<const SharedHandle*, HandleMap::iterator> positions_;
};

}  // namespace leasefs::client
