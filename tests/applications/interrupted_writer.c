// Usage: interrupted_writer PATH
// Threads write numbered records until they are cancelled, while a signal handler writes its own
// with the same descriptor. Fails unless the file then has every record whose call has returned.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

enum { kThreadCount = 4, kWordCount = 125, kMinRecordCount = 20000, kMinSignalCount = 100 };

static int descriptor;
static atomic_long next_number, signal_count;
static _Thread_local long unfinished_number;
static long cancelled_numbers[kThreadCount];

static void write_record(long number) {
  int64_t words[kWordCount];
  for (int index = 0; index < kWordCount; ++index) words[index] = number + 1;
  if (pwrite(descriptor, words, sizeof(words), number * (long)sizeof(words)) != sizeof(words)) {
    err(EXIT_FAILURE, "pwrite of record %ld", number);
  }
}

static void handle_signal(int signal_number) {
  (void)signal_number;
  write_record(next_number++);
  ++signal_count;
}

static void record_cancellation(void* number) {
  *(long*)number = unfinished_number;
}

// pwrite() is its only cancellation point.
static void* write_until_cancelled(void* cancelled_number) {
  pthread_cleanup_push(record_cancellation, cancelled_number);
  for (;;) write_record(unfinished_number = next_number++);
  pthread_cleanup_pop(0);
  return NULL;
}

static void verify_record(long number, const int64_t* words) {
  int64_t expected = number + 1;
  for (int index = 0; index < kThreadCount; ++index) {
    if (cancelled_numbers[index] == number && words[0] == 0) expected = 0;
  }
  for (int index = 0; index < kWordCount; ++index) {
    if (words[index] != expected) errx(EXIT_FAILURE, "record %ld has %ld", number, words[index]);
  }
}

int main(int argc, char** argv) {
  if (argc != 2) errx(EXIT_FAILURE, "expected a path");
  descriptor = open(argv[1], O_RDWR | O_CREAT, 0644);
  if (descriptor < 0) err(EXIT_FAILURE, "%s", argv[1]);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  pthread_t threads[kThreadCount];
  for (int index = 0; index < kThreadCount; ++index) {
    pthread_create(&threads[index], NULL, write_until_cancelled, &cancelled_numbers[index]);
  }
  for (long count = 0; next_number < kMinRecordCount || count < kMinSignalCount; ++count) {
    pthread_kill(threads[count % kThreadCount], SIGUSR1);
    while (signal_count <= count) usleep(10);
  }
  for (int index = 0; index < kThreadCount; ++index) {
    pthread_cancel(threads[index]);
    pthread_join(threads[index], NULL);
  }
  const off_t size = next_number * (long)sizeof(int64_t[kWordCount]);
  if (ftruncate(descriptor, size) != 0 || fsync(descriptor) != 0) err(EXIT_FAILURE, "fsync");
  int64_t* words = malloc(size);
  if (words == NULL || pread(descriptor, words, size, 0) != size) err(EXIT_FAILURE, "pread");
  for (long number = 0; number < next_number; ++number) {
    verify_record(number, words + number * kWordCount);
  }
  free(words);
  return close(descriptor);
}
