// The data cache holds committed bytes under their file's change count. So it needs no
// invalidation: it answers for the layout's view, as a data server does. See journal/data-cache.md.
#pragma once

#include "client/session/layout.h"

namespace leasefs::client {

// False for a large file, of which only short reads are cached.
bool is_cached_whole(const Layout& layout);
// As File::read(). Returns nothing unless the cache has every byte below the file size.
std::optional<uint64_t> read_from_data_cache(const Layout& layout, ReadPiece piece);
// The view's generation must not have changed while `piece` was read.
void store_in_data_cache(const Layout& layout, ReadPiece piece);

}  // namespace leasefs::client
