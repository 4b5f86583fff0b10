// What earlier write calls have shown about each descriptor, while it refers to one file. It
// decides only whether a call sends a request, so threads share it without synchronization.
#pragma once

#include "intercept/open_file.h"

// Call it if a request has given ENOTTY.
void record_foreign_file(const struct OpenFile* file);
bool is_foreign_file(const struct OpenFile* file);

// Counts a write that needs a new region or permission, and returns true if it should ask for it:
// the second such write does, the fourth, the eighth and so on, and then every 64th.
bool is_request_due(const struct OpenFile* file);
void record_granted_request(const struct OpenFile* file);

void record_staged_extension(const struct OpenFile* file, uint64_t end);
// True if the kernel's cached size still lacks such a write.
bool has_staged_extension(const struct OpenFile* file);
