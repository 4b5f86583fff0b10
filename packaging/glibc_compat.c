// The two functions that the tarball's libstdc++ and libgcc_s need and glibc 2.34 lacks. Their
// symbol version differs from glibc's, so they replace nothing for other code. See
// journal/old-machines.md.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

// For std::random_device on a processor without RDSEED and RDRAND.
uint32_t arc4random(void) {
  uint32_t value = 0;
  if (getentropy(&value, sizeof(value)) != 0) abort();
  return value;
}

struct ObjectSearch {
  uintptr_t address;
  void* unwind_table;
};

// Returns 1, which ends the iteration, if `object` contains the address.
static int search_object(struct dl_phdr_info* object, size_t size, void* argument) {
  (void)size;
  struct ObjectSearch* search = argument;
  int contains_address = 0;
  search->unwind_table = NULL;
  for (size_t index = 0; index < object->dlpi_phnum; ++index) {
    const ElfW(Phdr)* segment = &object->dlpi_phdr[index];
    const uintptr_t start = object->dlpi_addr + segment->p_vaddr;
    if (segment->p_type == PT_GNU_EH_FRAME) search->unwind_table = (void*)start;
    if (segment->p_type == PT_LOAD && search->address - start < segment->p_memsz) {
      contains_address = 1;
    }
  }
  return contains_address;
}

// Sets only dlfo_eh_frame, which is all that the unwinder of a 64-bit machine reads.
int _dl_find_object(void* address, struct dl_find_object* result) {
  struct ObjectSearch search = {.address = (uintptr_t)address};
  if (dl_iterate_phdr(search_object, &search) == 0) return -1;
  *result = (struct dl_find_object){.dlfo_eh_frame = search.unwind_table};
  return 0;
}
