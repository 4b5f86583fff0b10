#include "common/version.h"

namespace leasefs {

const char* get_version() {
  return LEASEFS_RELEASE;
}

}  // namespace leasefs
