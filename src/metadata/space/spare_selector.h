// Selects the *spares* of written files with one stripe: the servers that keep room for the replica
// in case a mirror fails. A wider file's own servers keep that room; see replacement_space.h.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class SpareSelector {
 public:
  SpareSelector(Term& term, const DataServers& servers)
      : term_(term), servers_(servers), ledger_(term.space_ledger) {}

  // Gives each mirror of a file with grants a spare, if possible one with room for `added_bytes`
  // more. Does nothing for a file with several stripes.
  void select_spares(const File& file, uint64_t added_bytes);
  // Replaces failed and draining spares of the next files, unless it has run recently.
  void review_spares();
  // Repeats select_spares() for the files whose spare is `server_id`, which is short of space.
  void reselect_spares(ServerId server_id);

 private:
  // The room that a spare must have, and the free space below which a server without that room is
  // no spare.
  struct Demand {
    int64_t byte_count = 0;
    uint64_t min_free_bytes = 0;
  };

  [[nodiscard]] bool can_replace(const SpaceLedger::FileSpace& space, ServerId mirror_id,
                                 ServerId server_id) const;
  // True if the server is up, can replace the mirror, and has room or demand.min_free_bytes.
  [[nodiscard]] bool is_candidate(const SpaceLedger::FileSpace& space, ServerId mirror_id,
                                  ServerId server_id, Demand demand) const;
  // True if the file's replica exceeds all free space of the server.
  [[nodiscard]] bool is_replica_too_large(FileId file_id, ServerId server_id) const;
  // What the server can still grant as a spare of `space`; negative if the file does not fit.
  [[nodiscard]] int64_t get_room(ServerId server_id, const SpaceLedger::FileSpace& space) const;
  std::optional<ServerId> find_spare(const SpaceLedger::FileSpace& space, ServerId mirror_id,
                                     Demand demand);
  // Returns a server that is not up and may have room. Otherwise returns `full_server_id`, the best
  // candidate, or nullopt if a failure may be the reason why no server has room.
  [[nodiscard]] std::optional<ServerId> find_absent_spare(const File& file, ServerId mirror_id,
                                                          ServerId full_server_id,
                                                          Demand demand) const;

  Term& term_;
  const DataServers& servers_;
  SpaceLedger& ledger_;
  size_t next_server_index_ = 0;
  FileId next_file_id_ = 0;
  ClusterTime next_review_time_ = 0;
};

}  // namespace leasefs::metadata
