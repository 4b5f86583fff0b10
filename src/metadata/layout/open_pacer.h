// Staggers the ranks of a job that open shared files for writing.
//
// A rank writes only once it has opened all its files. If an overloaded server took the requests of
// thousands of ranks in turn, all would finish last, and the data servers would idle until then. So
// while many OPENs are in progress, a client's first one waits, and its following ones do not. See
// journal/metadata-packet-rate.md.
#pragma once

#include <map>

#include "common/async.h"
#include "metadata/term.h"

namespace leasefs::metadata {

class OpenPacer {
 public:
  // One OPEN of an existing file for writing, which counts as in progress from its admission.
  class Admission {
   public:
    Admission(OpenPacer& pacer, ClientId client_id) : pacer_(pacer), client_id_(client_id) {}
    Admission(const Admission&) = delete;
    ~Admission();

    // Returns false if it had to wait; the caller must then check the request again. Later calls
    // return true.
    Task<bool> try_admit(const File& file);
    // Lets the OPEN count until the records written so far are durable, rather than until this
    // object is destroyed.
    void extend_until_durable();

   private:
    OpenPacer& pacer_;
    ClientId client_id_;
    FileId file_id_ = 0;  // 0 while it does not count.
  };

  explicit OpenPacer(Term& term) : term_(term), turn_available_(term.runtime) {}

 private:
  [[nodiscard]] bool must_wait(ClientId client_id, const File& file) const;
  Task<> wait_for_turn();
  void start_open(ClientId client_id, FileId file_id);
  void finish_open(FileId file_id);
  Task<> admit_at_minimum_rate();

  Term& term_;
  size_t running_count_ = 0;
  size_t waiting_count_ = 0;
  std::map<FileId, size_t> running_counts_;
  std::map<ClientId, LocalTime> start_times_;  // Of each client's latest OPEN, while it is recent.
  LocalTime next_pruning_time_;
  Condition turn_available_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
