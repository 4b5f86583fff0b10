// The files of one log: opening them, and cutting off a tail.
#pragma once

#include "data/disk/storage.h"
#include "data/log/log_format.h"

namespace leasefs::data {

struct LogFile {
  LogHeader header;
  SegmentMap segments;
  uint64_t size = 0;  // The position after the last byte.

  // Describes a log that the first append creates.
  static LogFile make_empty(Runtime& runtime, ReplicaKey key);

  [[nodiscard]] uint64_t sum_segment_sizes() const;
  [[nodiscard]] std::string get_name() const { return header.identity.key.get_log_name(); }
  [[nodiscard]] const SegmentPointer& get_first() const { return segments.begin()->second; }
  [[nodiscard]] const SegmentPointer& get_last() const { return segments.rbegin()->second; }
};

struct OpenedLog {
  LogFile log;  // It ends with its last file, and so includes any torn tail.
  // False if the stored header is corrupt or unreadable, or claims more than the files hold. The
  // log then has an unsealed header, with a new salt if no file has a recognizable one.
  bool is_header_intact = false;
  bool has_identity = false;

  // True if the log has not changed, and has lost no file or tail of one, since its header was
  // sealed.
  [[nodiscard]] bool is_sealed() const {
    return is_header_intact && log.header.sealed_size == log.size &&
           log.header.segment_count == log.segments.size() &&
           log.header.stored_bytes <= log.sum_segment_sizes();
  }
};

// Reads only the header. Releases the segments of earlier logs of `key`.
Task<Result<OpenedLog>> open_log(Storage& storage, ReplicaKey key);

// Durably removes everything from log.size on, so that no stale group can follow a new one.
Task<Status> truncate_log(Storage& storage, LogFile& log);

}  // namespace leasefs::data
