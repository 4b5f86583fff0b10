/* Programs that use libleasefs at exit, across fork(), at resource limits and with mapped buffers.
 * Usage: process_scenarios SCENARIO trigger|control CONFIG_PATH FILE_PATH [EXTRA_PATH]
 * The exit status is 1 after a failed library call, and 2 after a failed set-up. */
#include <errno.h>
#include <inttypes.h>
#include <leasefs/leasefs.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kValueCount = 1 << 17, kHeaderSize = 4096, kChildTimeoutSeconds = 20 };
enum { kReaderCount = 8, kReadsPerThread = 1000 };

static bool has_trigger;
static const char* config_path;
static const char* file_path;
static const char* extra_path;
static leasefs_client* client;
static leasefs_file* file;
static double values[kValueCount];
static double read_values[kValueCount];

static void check_setup(bool condition, const char* step) {
  if (condition) return;
  perror(step);
  _exit(2);
}

static void check_result(int64_t result, const char* function) {
  if (result >= 0) return;
  fprintf(stderr, "%s: %s\n", function, leasefs_get_error_message());
  _exit(1);
}

static void open_file(void) {
  if (client == NULL) check_setup(leasefs_connect(config_path, &client) == 0, "connect");
  check_setup(leasefs_open(client, file_path, O_RDWR | O_CREAT, 0666, NULL, &file) == 0, "open");
}

static void write_values(uint64_t offset) {
  for (int index = 0; index < kValueCount; ++index) values[index] = 273.15 + index * 0.001;
  check_result(leasefs_pwrite(file, values, sizeof(values), offset), "pwrite");
}

static void verify_values(void) {
  check_result(leasefs_pread(file, read_values, sizeof(read_values), 0), "pread");
  if (memcmp((char*)values, (char*)read_values, sizeof(values)) != 0) _exit(1);
}

static void close_file(void) {
  check_result(leasefs_close(file), "close");
}

static void remove_marker_and_close(void) {
  check_setup(leasefs_unlink(client, "/missing-marker") == -ENOENT, "unlink");
  close_file();
}

static void look_for_restart_file(void) {
  leasefs_attributes attributes;
  if (has_trigger) {
    check_setup(leasefs_stat(client, "/missing-restart", &attributes) == -ENOENT, "stat");
  }
}

static void fail_call_at_exit(void) {
  open_file();
  look_for_restart_file();
  write_values(0);
  atexit(remove_marker_and_close);
}

static void save_records(void) {
  enum { kRecordCount = 64, kSizeStep = 2 };
  char* records[kRecordCount];
  for (size_t index = 1; index < kRecordCount; ++index) {
    records[index] = memset(malloc(index * kSizeStep), 'R', index * kSizeStep);
  }
  check_setup(leasefs_unlink(client, "/missing-marker") == -ENOENT, "unlink");
  for (size_t index = 1; index < kRecordCount; ++index) {
    check_result(leasefs_append(file, records[index], index * kSizeStep, NULL), "append");
  }
  close_file();
}

static void save_records_at_exit(void) {
  open_file();
  look_for_restart_file();
  atexit(save_records);
}

static void verify_and_close(void) {
  verify_values();
  close_file();
}

static void read_at_exit(void) {
  open_file();
  write_values(0);
  close_file();
  open_file();
  verify_values();
  write_values(sizeof(values));
  if (has_trigger) {
    atexit(verify_and_close);
  } else {
    verify_and_close();
  }
}

static void save_records_in_destructor(void* value) {
  (void)value;
  save_records();
}

static void* register_thread_destructor(void* argument) {
  look_for_restart_file();
  pthread_key_t key;
  check_setup(pthread_key_create(&key, save_records_in_destructor) == 0, "pthread_key_create");
  pthread_setspecific(key, file);
  return argument;
}

static void save_records_at_thread_exit(void) {
  open_file();
  pthread_t thread;
  check_setup(pthread_create(&thread, NULL, register_thread_destructor, NULL) == 0,
              "pthread_create");
  pthread_join(thread, NULL);
}

static void preserve_errno(void) {
  errno = EDOM;
  open_file();
  write_values(0);
  verify_values();
  remove_marker_and_close();
  check_result(leasefs_disconnect(client), "disconnect");
  check_setup(leasefs_connect("/missing.toml", &client) < 0, "connect");
  if (has_trigger && errno != EDOM) _exit(1);
}

static void limit_threads(void) {
  if (geteuid() == 0) check_setup(setuid(65534) == 0, "setuid"); /* Root has no limit. */
  if (has_trigger) check_setup(setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1}) == 0, "setrlimit");
}

static void write_at_thread_limit(void) {
  open_file();
  limit_threads();
  write_values(0);
  close_file();
}

static void compress_at_thread_limit(void) {
  open_file();
  check_result(leasefs_pwrite(file, "data", 4, 0), "pwrite");
  check_result(leasefs_fsync(file), "fsync");
  limit_threads();
  write_values(0);
  close_file();
}

/* Copies the file's header to its end, from a mapping of the file on the mount `extra_path`. */
static void write_from_mapping(void) {
  open_file();
  write_values(0);
  check_result(leasefs_fsync(file), "fsync");
  check_setup(chdir(extra_path) == 0, "chdir");
  const void* header =
      mmap(NULL, kHeaderSize, PROT_READ, MAP_SHARED, open(file_path + 1, O_RDWR), 0);
  check_setup(header != MAP_FAILED, "mmap");
  if (!has_trigger) header = memcpy(read_values, header, kHeaderSize);
  check_result(leasefs_pwrite(file, header, kHeaderSize, sizeof(values)), "pwrite");
  close_file();
}

static void* map_values(void) {
  open_file();
  write_values(0);
  check_result(leasefs_fsync(file), "fsync");
  check_setup(chdir(extra_path) == 0, "chdir");
  void* mapping = mmap(NULL, sizeof(values), PROT_READ | PROT_WRITE, MAP_SHARED,
                       open(file_path + 1, O_RDWR), 0);
  check_setup(mapping != MAP_FAILED, "mmap");
  return has_trigger ? mapping : read_values;
}

static void append_from_mapping(void) {
  const void* source = map_values();
  check_result(leasefs_append(file, source, sizeof(values), NULL), "append");
  close_file();
}

static void read_into_mapping(void) {
  void* destination = map_values();
  write_values(sizeof(values));
  check_result(leasefs_pread(file, destination, kHeaderSize, kHeaderSize), "pread");
  close_file();
}

static void write_at_memory_limit(void) {
  open_file();
  write_values(0);
  check_result(leasefs_fsync(file), "fsync");
  if (has_trigger) check_setup(setrlimit(RLIMIT_AS, &(struct rlimit){0, 0}) == 0, "setrlimit");
  for (size_t index = 1; index < 64; ++index) write_values(index * sizeof(values));
  close_file();
}

static void limit_address_space(rlim_t free_bytes) {
  char page_count[32];
  FILE* statistics = fopen("/proc/self/statm", "r");
  check_setup(statistics != NULL && fgets(page_count, sizeof(page_count), statistics), "statm");
  fclose(statistics);
  const rlim_t limit = strtoull(page_count, NULL, 10) * getpagesize() + free_bytes;
  check_setup(setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit}) == 0, "setrlimit");
}

/* `extra_path` is the free address space in MiB. Only ENOMEM is an acceptable error. */
static void transfer_near_memory_limit(void) {
  open_file();
  if (has_trigger) limit_address_space(strtoull(extra_path, NULL, 10) << 20);
  for (int index = 0; index < kValueCount; ++index) values[index] = index;
  uint64_t size = 0;
  for (; size < 64 * sizeof(values); size += sizeof(values)) {
    const int64_t result = leasefs_pwrite(file, values, sizeof(values), size);
    if (result == -ENOMEM) break;
    check_result(result, "pwrite");
  }
  close_file();
  open_file();
  for (uint64_t offset = 0; offset < size; offset += sizeof(values)) {
    const int64_t result = leasefs_pread(file, read_values, sizeof(values), offset);
    if (result == -ENOMEM) break;
    check_result(result, "pread");
    if (result != sizeof(values) || memcmp((char*)values, (char*)read_values, result) != 0)
      _exit(1);
  }
  close_file();
  check_result(leasefs_disconnect(client), "disconnect");
}

static void* read_header_repeatedly(void* barrier) {
  char header[kHeaderSize];
  leasefs_file* reader;
  check_setup(leasefs_open(client, file_path, O_RDONLY, 0, NULL, &reader) == 0, "open");
  check_setup(leasefs_pread(reader, header, kHeaderSize, 0) == kHeaderSize, "pread");
  pthread_barrier_wait(barrier); /* The main thread sets RLIMIT_AS between these two calls. */
  pthread_barrier_wait(barrier);
  for (int index = 0; index < kReadsPerThread; ++index) {
    check_result(leasefs_pread(reader, header, kHeaderSize, 0), "pread");
    if (memcmp(header, (char*)values, kHeaderSize) != 0) _exit(1);
  }
  check_result(leasefs_close(reader), "close");
  return NULL;
}

/* `extra_path` is the free address space in MiB. */
static void read_concurrently_under_memory_limit(void) {
  open_file();
  write_values(0);
  close_file();
  pthread_barrier_t barrier;
  check_setup(pthread_barrier_init(&barrier, NULL, kReaderCount + 1) == 0, "pthread_barrier_init");
  pthread_t threads[kReaderCount];
  for (int index = 0; index < kReaderCount; ++index) {
    check_setup(pthread_create(&threads[index], NULL, read_header_repeatedly, &barrier) == 0,
                "pthread_create");
  }
  pthread_barrier_wait(&barrier);
  if (has_trigger) limit_address_space(strtoull(extra_path, NULL, 10) << 20);
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < kReaderCount; ++index) pthread_join(threads[index], NULL);
}

enum { kMaxTransferSize = 16 << 20, kPieceSize = 1000, kMaxPieceCount = 4096, kWorkerCount = 4 };

struct TransferWorker {
  leasefs_file* handle;
  uint64_t offset;
  unsigned seed;
  char source[kMaxTransferSize];
  char destination[kMaxTransferSize];
  leasefs_write_piece pieces[kMaxPieceCount];
};
static pthread_barrier_t worker_barrier;

/* Alternates between contiguous and strided writes of random sizes, and reads each one back. */
static void* transfer_random_sizes(void* argument) {
  struct TransferWorker* worker = argument;
  pthread_barrier_wait(&worker_barrier); /* The main thread sets RLIMIT_AS between these calls. */
  pthread_barrier_wait(&worker_barrier);
  for (int round = 0; round < 24; ++round) {
    const bool is_strided = round % 2 != 0;
    const int shift = rand_r(&worker->seed) % 12;
    const size_t size = is_strided ? kPieceSize : kMaxTransferSize >> shift;
    const size_t count = is_strided ? kMaxPieceCount >> shift : 1;
    for (size_t index = 0; index < count; ++index) {
      worker->pieces[index] = (leasefs_write_piece){worker->offset + index * 16 * size,
                                                    worker->source + round, size - round};
    }
    int64_t result = leasefs_pwritev(worker->handle, worker->pieces, count);
    if (result == -ENOMEM) continue;
    check_result(result, "pwritev");
    result = leasefs_pread(worker->handle, worker->destination, size - round, worker->offset);
    if (result == -ENOMEM) continue;
    check_result(result, "pread");
    if (memcmp(worker->destination, worker->source + round, size - round) != 0) _exit(1);
  }
  check_result(leasefs_close(worker->handle), "close");
  return NULL;
}

static void transfer_concurrently_near_memory_limit(void) {
  static struct TransferWorker workers[kWorkerCount];
  pthread_t threads[kWorkerCount];
  check_setup(pthread_barrier_init(&worker_barrier, NULL, kWorkerCount + 1) == 0, "barrier");
  for (unsigned index = 0; index < kWorkerCount; ++index) {
    struct TransferWorker* worker = &workers[index];
    open_file();
    worker->handle = file;
    worker->offset = (uint64_t)index << 30;
    worker->seed = index;
    for (size_t offset = 0; offset < kMaxTransferSize; ++offset) {
      worker->source[offset] = (char)(rand_r(&worker->seed) % 16);
    }
    check_setup(pthread_create(&threads[index], NULL, transfer_random_sizes, worker) == 0,
                "pthread_create");
  }
  pthread_barrier_wait(&worker_barrier);
  if (has_trigger) limit_address_space(strtoull(extra_path, NULL, 10) << 20);
  pthread_barrier_wait(&worker_barrier);
  for (int index = 0; index < kWorkerCount; ++index) pthread_join(threads[index], NULL);
}

enum { kRowWriterCount = 48, kRowSize = 4000, kRowCount = 800, kUnlimitedRowCount = 20 };

/* `first_row` points to the index of the thread's first row. */
static void* write_rows(void* first_row) {
  for (uint64_t index = 0; index < kRowCount; ++index) {
    if (index == kUnlimitedRowCount) {
      pthread_barrier_wait(&worker_barrier); /* The main thread sets RLIMIT_AS between these. */
      pthread_barrier_wait(&worker_barrier);
    }
    const uint64_t offset = (index * kRowWriterCount + *(uint64_t*)first_row) * kRowSize;
    const int64_t result = leasefs_pwrite(file, values, kRowSize, offset);
    if (result != -ENOMEM) check_result(result, "pwrite");
  }
  return NULL;
}

static void stage_rows_near_memory_limit(void) {
  pthread_t threads[kRowWriterCount];
  uint64_t first_rows[kRowWriterCount];
  open_file();
  check_setup(pthread_barrier_init(&worker_barrier, NULL, kRowWriterCount + 1) == 0, "barrier");
  for (int index = 0; index < kRowWriterCount; ++index) {
    first_rows[index] = index;
    check_setup(pthread_create(&threads[index], NULL, write_rows, &first_rows[index]) == 0,
                "pthread_create");
  }
  pthread_barrier_wait(&worker_barrier);
  if (has_trigger) limit_address_space(strtoull(extra_path, NULL, 10) << 20);
  pthread_barrier_wait(&worker_barrier);
  for (int index = 0; index < kRowWriterCount; ++index) pthread_join(threads[index], NULL);
  close_file();
}

static void close_with_exhausted_heap(void) {
  static void* volatile allocation;
  open_file();
  if (has_trigger) {
    limit_address_space(0);
    do {
      allocation = malloc(1);
    } while (allocation != NULL);
  }
  close_file();
}

static void handle_message_slowly(void* started, int level, const char* message) {
  fprintf(stderr, "%d: %s\n", level, message);
  sem_post(started);
  sleep(1);
}

/* `extra_path` is the leasefs program, whose eviction makes the library log a warning. */
static void fork_during_log_message(void) {
  static sem_t started;
  sem_init(&started, 0, 0);
  leasefs_set_log_handler(handle_message_slowly, &started, LEASEFS_LOG_WARNING);
  if (has_trigger) {
    check_setup(leasefs_connect(config_path, &client) == 0, "connect");
    char client_id[24];
    snprintf(client_id, sizeof(client_id), "%" PRIu64, leasefs_get_client_id(client));
    if (fork() == 0) {
      _exit(execl(extra_path, "leasefs", "evict", "--config", config_path, client_id, NULL));
    }
    sem_wait(&started);
  }
  const pid_t child_pid = fork();
  if (child_pid == 0) {
    client = NULL;
    alarm(kChildTimeoutSeconds);
    leasefs_set_log_handler(NULL, NULL, 0);
    open_file();
    close_file();
    _exit(0);
  }
  int status = 0;
  check_setup(waitpid(child_pid, &status, 0) > 0, "wait");
  fprintf(stderr, "the child's wait status is %d\n", status);
  _exit(status != 0);
}

int main(int argument_count, char** arguments) {
  static const struct {
    const char* name;
    void (*run)(void);
  } kScenarios[] = {
      {"fail_call_at_exit", fail_call_at_exit},
      {"read_at_exit", read_at_exit},
      {"write_at_thread_limit", write_at_thread_limit},
      {"save_records_at_thread_exit", save_records_at_thread_exit},
      {"preserve_errno", preserve_errno},
      {"transfer_near_memory_limit", transfer_near_memory_limit},
      {"read_concurrently_under_memory_limit", read_concurrently_under_memory_limit},
      {"transfer_concurrently_near_memory_limit", transfer_concurrently_near_memory_limit},
      {"stage_rows_near_memory_limit", stage_rows_near_memory_limit},
      {"close_with_exhausted_heap", close_with_exhausted_heap},
      {"compress_at_thread_limit", compress_at_thread_limit},
      {"write_from_mapping", write_from_mapping},
      {"append_from_mapping", append_from_mapping},
      {"read_into_mapping", read_into_mapping},
      {"save_records_at_exit", save_records_at_exit},
      {"write_at_memory_limit", write_at_memory_limit},
      {"fork_during_log_message", fork_during_log_message}};
  check_setup(argument_count >= 5, "arguments");
  check_setup(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0, "setrlimit");
  has_trigger = strcmp(arguments[2], "trigger") == 0;
  config_path = arguments[3];
  file_path = arguments[4];
  extra_path = arguments[5];
  for (size_t index = 0; index < sizeof(kScenarios) / sizeof(*kScenarios); ++index) {
    if (strcmp(kScenarios[index].name, arguments[1]) != 0) continue;
    kScenarios[index].run();
    return 0;
  }
  return 2;
}
