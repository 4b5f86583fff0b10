#include "metadata/disk/request_prefetch.h"

#include "metadata/namespace/listing_service.h"

namespace leasefs::metadata {
namespace {

// At least the entries that one reply examines.
constexpr size_t kTouchedPageSize = 4096;

}  // namespace

// Follows ListingService, whose descendants are at most these.
void touch_listing(const State& state, const Inode& directory,
                   const pb::ReadDirectory::Request& request) {
  constexpr size_t kPageSize = ListingService::kPageSize;
  if (request.max_prefetched_count() > 0 && directory.entry_count > request.max_prefetched_count())
    return;
  std::vector<const Inode*> directories =
      touch_directory_page(state, directory.get_id(), request.start_after(), kPageSize + 1);
  size_t entry_count =
      std::min<size_t>(request.max_descendant_count(), ListingService::kMaxDescendantEntryCount);
  for (size_t index = 0; index < directories.size() && entry_count > 0; ++index) {
    const Inode& next = *directories[index];
    if (next.entry_count == 0 || next.entry_count > std::min(entry_count, kPageSize)) continue;
    entry_count -= next.entry_count;
    std::ranges::copy(touch_directory_page(state, next.get_id(), "", kPageSize + 1),
                      std::back_inserter(directories));
  }
}

void touch_soft_layouts(const Term& term, const pb::Connect::Request& request) {
  for (const std::string& bytes : request.soft_layout_tickets()) {
    if (const auto ticket = verify_ticket(bytes, term.options.ticket_key)) {
      touch_inode(term.state, ticket->file_id());
    }
  }
}

void touch_trash_page(const State& state, const pb::TrashSelection& selection) {
  pb::Location location;
  location.set_path(selection.path());
  touch_location(state, location, /*may_change=*/true);
  const stored::TrashEntry* first = state.trash.find_entry(selection.start_entry_id());
  const auto& index = state.trash.get_path_index();
  auto position = index.lower_bound(
      {first != nullptr ? first->path() : selection.path(), selection.start_entry_id()});
  for (size_t count = 0; count < kTouchedPageSize && position != index.end() &&
                         position->first.starts_with(selection.path());
       ++count, ++position) {
    touch_trash_entry(state, position->second);
  }
}

void touch_lost_files(const State& state, FileId start_after) {
  auto position = state.lost_files.upper_bound(start_after);
  for (size_t count = 0; count < kTouchedPageSize && position != state.lost_files.end();
       ++count, ++position) {
    touch_inode(state, position->first);
  }
}

}  // namespace leasefs::metadata
