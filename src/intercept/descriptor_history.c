#include "intercept/descriptor_history.h"

enum {
  kEntryCount = 1024,
  kMaxRequestInterval = 64,
};

struct HistoryEntry {
  uint64_t file_key;
  uint64_t staged_end;
  uint32_t call_count;  // Since the last granted request.
  bool is_foreign;
};

static struct HistoryEntry entries[kEntryCount];

static struct HistoryEntry* get_file_entry(const struct OpenFile* file) {
  const uint64_t file_key = compute_file_key(file);
  struct HistoryEntry* entry = &entries[(unsigned)file->descriptor % kEntryCount];
  if (LOAD_RELAXED(entry->file_key) != file_key) {
    STORE_RELAXED(entry->file_key, file_key);
    STORE_RELAXED(entry->staged_end, 0);
    STORE_RELAXED(entry->call_count, 0);
    STORE_RELAXED(entry->is_foreign, false);
  }
  return entry;
}

void record_foreign_file(const struct OpenFile* file) {
  STORE_RELAXED(get_file_entry(file)->is_foreign, true);
}

bool is_foreign_file(const struct OpenFile* file) {
  return LOAD_RELAXED(get_file_entry(file)->is_foreign);
}

bool is_request_due(const struct OpenFile* file) {
  struct HistoryEntry* entry = get_file_entry(file);
  const uint32_t count = LOAD_RELAXED(entry->call_count) + 1;
  STORE_RELAXED(entry->call_count, count);
  return count > 1 && ((count & (count - 1)) == 0 || count % kMaxRequestInterval == 0);
}

void record_granted_request(const struct OpenFile* file) {
  STORE_RELAXED(get_file_entry(file)->call_count, 0);
}

void record_staged_extension(const struct OpenFile* file, uint64_t end) {
  STORE_RELAXED(get_file_entry(file)->staged_end, end);
}

bool has_staged_extension(const struct OpenFile* file) {
  return LOAD_RELAXED(get_file_entry(file)->staged_end) > file->cached_size;
}
