// Usage: memory_probe CONFIG MODE FREE_MIB THREAD_COUNT. FREE_MIB 0 sets no limit.
// "threads" and "locked" set RLIMIT_AS after a warm-up; "start" sets it before the connect.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <leasefs/leasefs.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

enum { MIB = 1 << 20 };
static leasefs_client* client;
static atomic_long call_count, enomem_count;
static atomic_int is_stopping;
static char data[MIB];

static long get_mapped_mib(void) {
  long page_count = 0;
  FILE* file = fopen("/proc/self/statm", "r");
  if (!file || fscanf(file, "%ld", &page_count) != 1) _exit(2);
  fclose(file);
  return page_count / 256;
}
static void set_limit(long free_mib) {
  struct rlimit limit = {(get_mapped_mib() + free_mib) * MIB, RLIM_INFINITY};
  if (free_mib && setrlimit(RLIMIT_AS, &limit)) _exit(2);
}
static void check_result(long result, const char* name) {
  if (result >= 0) return;
  printf("%s: %s\n", name, leasefs_get_error_message());
  _exit(result == -ENOMEM ? 1 : 2);
}
static void* read_repeatedly(void* argument) {
  leasefs_file* file;
  char buffer[4096];
  check_result(leasefs_open(client, argument, O_RDONLY, 0, NULL, &file), "open");
  while (!is_stopping) {
    long result = leasefs_pread(file, buffer, sizeof buffer, 8192);
    if (result == -ENOMEM)
      ++enomem_count;
    else
      check_result(result, "pread");
    ++call_count;
  }
  return NULL;
}
int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IONBF, 0);
  long free_mib = atol(arguments[3]);
  int is_start = !strcmp(arguments[2], "start");
  char path[32];
  sprintf(path, "/file%d", getpid());
  if (is_start) set_limit(free_mib);
  leasefs_file* file;
  check_result(leasefs_connect(arguments[1], &client), "connect");
  check_result(leasefs_open(client, path, O_RDWR | O_CREAT, 0644, NULL, &file), "open");
  check_result(leasefs_pwrite(file, data, MIB, 0), "pwrite");
  check_result(leasefs_fsync(file), "fsync");
  check_result(leasefs_pread(file, data, 4096, 0), "pread");
  check_result(leasefs_close(file), "close");
  if (is_start) {
    printf("mapped_mib=%ld\n", get_mapped_mib());
    return leasefs_disconnect(client);
  }
  pthread_t thread;
  for (int index = atoi(arguments[4]); index > 0; --index)
    pthread_create(&thread, NULL, read_repeatedly, path);
  sleep(1);
  long mapped_mib = get_mapped_mib();
  if (!strcmp(arguments[2], "locked") && mlockall(MCL_FUTURE)) _exit(2);
  set_limit(free_mib);
  call_count = 0;
  sleep(3);
  is_stopping = 1;
  usleep(200000);
  printf("calls=%ld enomem=%ld growth_mib=%ld\n", call_count, enomem_count,
         get_mapped_mib() - mapped_mib);
  _exit(enomem_count > 0);
}
