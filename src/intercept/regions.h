// The regions of this process. Each serves one descriptor, and one call at a time. Nothing here
// waits for another thread, so a signal handler may write too. A forked child starts with none.
#pragma once

#include <stddef.h>

#include "client/staging/staging_format.h"
#include "intercept/open_file.h"

struct Region {
  // Threads that have not acquired the region read these two atomically, as hints.
  _Alignas(64) uint64_t key;  // From compute_file_key(); 0 for an unused entry.
  uint64_t max_length;        // Of a record.
  bool is_acquired;
  bool may_extend;
  uint64_t id;
  struct OpenFile file;
  struct leasefs_staging_header* header;
  size_t size;       // Of the mapping at `header`.
  size_t used_size;  // An upper bound of the part of that mapping which has been written.
  size_t allocated_size;
};

// No region is attached before this call.
void initialize_regions(void);

// Returns the largest free region of `file` that takes records of `length`, or null.
struct Region* acquire_region(const struct OpenFile* file, uint64_t length);
// Returns a new, acquired region for the write in `request`, or null and an errno value.
struct Region* attach_region(const struct OpenFile* file, struct leasefs_intercept_request* request,
                             int* error_number);
void release_region(struct Region* region);
// Unmaps and releases a region that the mount has ended.
void discard_region(struct Region* region);

// Allocates the pages for the next record, whose lack would otherwise raise SIGBUS.
bool allocate_record_pages(struct Region* region, uint64_t length);
