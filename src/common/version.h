// The release of this program.
#pragma once

namespace leasefs {

const char* get_version();

}  // namespace leasefs
