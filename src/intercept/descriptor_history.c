#include "intercept/descriptor_history.h"

enum {
  kEntryCount = 1024,
  kMaxRequestInterval = 64,
  // A descriptor with that many foreign calls in a row is identified only once per interval.
  kMinForeignCallCount = 64,
  kIdentificationInterval = 16,
};

struct HistoryEntry {
  uint64_t file_key;
  uint64_t staged_end;
  uint32_t call_count;  // Since the last granted request.
  bool is_foreign;
};

static struct HistoryEntry entries[kEntryCount];

static struct HistoryEntry* get_entry(int descriptor, uint64_t file_key) {
  struct HistoryEntry* entry = &entries[(unsigned)descriptor % kEntryCount];
  if (LOAD_RELAXED(entry->file_key) != file_key) {
    STORE_RELAXED(entry->file_key, file_key);
    STORE_RELAXED(entry->staged_end, 0);
    STORE_RELAXED(entry->call_count, 0);
    STORE_RELAXED(entry->is_foreign, false);
  }
  return entry;
}

static struct HistoryEntry* get_file_entry(const struct OpenFile* file) {
  return get_entry(file->descriptor, compute_file_key(file));
}

static uint32_t count_call(struct HistoryEntry* entry) {
  const uint32_t count = LOAD_RELAXED(entry->call_count) + 1;
  STORE_RELAXED(entry->call_count, count);
  return count;
}

bool should_skip_descriptor(int descriptor) {
  struct HistoryEntry* entry = &entries[(unsigned)descriptor % kEntryCount];
  const uint32_t count = LOAD_RELAXED(entry->call_count);
  if (!LOAD_RELAXED(entry->is_foreign) || count < kMinForeignCallCount ||
      count % kIdentificationInterval == 0) {
    return false;
  }
  count_call(entry);
  return true;
}

void record_foreign_file(int descriptor, const struct OpenFile* file) {
  struct HistoryEntry* entry = file == NULL ? get_entry(descriptor, 0) : get_file_entry(file);
  STORE_RELAXED(entry->is_foreign, true);
  count_call(entry);
}

bool is_request_due(const struct OpenFile* file) {
  struct HistoryEntry* entry = get_file_entry(file);
  const uint32_t count = count_call(entry);
  return !LOAD_RELAXED(entry->is_foreign) && count > 1 &&
         ((count & (count - 1)) == 0 || count % kMaxRequestInterval == 0);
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
