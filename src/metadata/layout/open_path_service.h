// OPENPATH, with which a mount resolves a path and opens it for writing in one round trip.
#pragma once

#include "metadata/layout/layout_service.h"
#include "metadata/namespace/path_service.h"
#include "protocol/open_path.pb.h"

namespace leasefs::metadata {

class OpenPathService {
 public:
  OpenPathService(Term& term, PathService& paths, LayoutService& layouts)
      : term_(term), paths_(paths), layouts_(layouts) {}

  // Completes once the result may be revealed.
  Task<Result<pb::OpenPath::Reply>> open_path(const Caller& caller,
                                              const pb::OpenPath::Request& request);

 private:
  // Returns null unless the request may open a file.
  [[nodiscard]] const File* find_file(const Caller& caller, const pb::Open::Request& request) const;
  [[nodiscard]] bool has_writable_layout(ClientId client_id, const File& file) const;

  Term& term_;
  PathService& paths_;
  LayoutService& layouts_;
};

}  // namespace leasefs::metadata
