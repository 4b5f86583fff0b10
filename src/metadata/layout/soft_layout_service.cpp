#include "metadata/layout/soft_layout_service.h"

#include "metadata/find/access_times.h"
#include "protocol/open_request.h"
#include "protocol/ticket.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kGracePollInterval = 50ms;
constexpr int kMaxReleasesPerRecord = 1024;

void add_retention(stored::Record& record, FileId file_id, bool is_retained) {
  stored::RetainFile& change = *record.add_mutations()->mutable_retain_file();
  change.set_file_id(file_id);
  change.set_is_retained(is_retained);
}

// Returns the regular files that `record` leaves without a name.
std::vector<FileId> list_unlinked_files(const State& state, const stored::Record& record) {
  absl::btree_map<FileId, int64_t> removed_link_counts;
  for (const stored::Mutation& mutation : record.mutations()) {
    if (mutation.has_add_entry()) --removed_link_counts[mutation.add_entry().file_id()];
    if (mutation.has_remove_entry())
      ++removed_link_counts[find_entry(state, mutation.remove_entry())];
  }
  std::vector<FileId> file_ids;
  for (const auto& [file_id, count] : removed_link_counts) {
    const Inode* inode = state.find_inode(file_id);
    if (inode != nullptr && inode->is_regular() && count >= inode->link_count) {
      file_ids.push_back(file_id);
    }
  }
  return file_ids;
}

}  // namespace

size_t count_layouts(const Term& term, const Client& client) {
  return client.layout_ids.size() +
         term.soft_layouts.count_client_layouts(client.identity.client_id());
}

const Layout* grant_soft_layout(Term& term, const Inode& inode, ClientId client_id,
                                bool keeps_access_time) {
  if (!inode.is_regular() || inode.link_count == 0 ||
      count_layouts(term, term.state.clients.at(client_id)) >= kMaxLayoutCount) {
    return nullptr;
  }
  if (!keeps_access_time) record_access_time(term, inode.get_id());
  const Layout* layout = term.soft_layouts.create_layout(inode.get_id(), client_id);
  if (layout != nullptr && keeps_access_time) term.soft_layouts.mark_unused(layout->id);
  return layout;
}

void reclaim_soft_layouts(Term& term, const Client& client, const pb::Connect::Request& request) {
  const ClientId client_id = client.identity.client_id();
  for (const std::string& bytes : request.soft_layout_tickets()) {
    const Result<pb::Ticket> ticket = verify_ticket(bytes, term.options.ticket_key);
    if (!ticket || ticket->client_id() != client_id) continue;
    const LayoutId id = ticket->layout_id();
    const Inode* inode = term.state.find_inode(get_ticket_file_id(*ticket));
    if (!is_soft_layout_id(id) || inode == nullptr || client.layout_ids.contains(id) ||
        count_layouts(term, client) >= kMaxLayoutCount) {
      continue;
    }
    term.soft_layouts.add_layout(id, inode->get_id(), client_id);
    if (inode->link_count == 0) journal_soft_layout(term, id);
  }
}

void journal_soft_layout(Term& term, LayoutId layout_id) {
  const Layout* layout = term.soft_layouts.find_layout(layout_id);
  if (layout == nullptr) return;
  stored::Record record;
  term.soft_layouts.move_to_record(*layout, record);
  term.write_record(std::move(record));
}

UnlinkedFileGuard::UnlinkedFileGuard(Term& term, const Grace& grace) : term_(term), grace_(grace) {
  term.add_preparer(std::bind_front(&UnlinkedFileGuard::prepare_record, this));
  scope_.spawn(release_after_grace());
}

void UnlinkedFileGuard::prepare_record(const stored::Record& record) {
  SoftLayouts& soft_layouts = term_.soft_layouts;
  for (const stored::Mutation& mutation : record.mutations()) {
    if (!mutation.has_end_lease()) continue;
    for (const Layout* layout :
         soft_layouts.list_client_layouts(mutation.end_lease().client_id())) {
      soft_layouts.remove_layout(layout->id);
    }
  }
  stored::Record preceding_record;
  for (const FileId file_id : list_unlinked_files(term_.state, record)) {
    for (const Layout* layout : soft_layouts.list_file_layouts(file_id)) {
      soft_layouts.move_to_record(*layout, preceding_record);
    }
    if (grace_.has_unknown_readers()) add_retention(preceding_record, file_id, true);
  }
  if (!preceding_record.mutations().empty()) term_.write_record(std::move(preceding_record));
  if (scope_.get_task_count() == 0 && !term_.state.retained_file_ids.empty())
    scope_.spawn(release_after_grace());
}

Task<> UnlinkedFileGuard::release_after_grace() {
  while (grace_.has_unknown_readers() || !term_.state.retained_file_ids.empty()) {
    co_await sleep_for(term_.runtime, kGracePollInterval);
    if (grace_.has_unknown_readers()) continue;
    stored::Record record;
    for (const FileId file_id : term_.state.retained_file_ids) {
      if (record.mutations_size() == kMaxReleasesPerRecord) break;
      add_retention(record, file_id, false);
    }
    if (!record.mutations().empty()) term_.write_record(std::move(record));
  }
}

}  // namespace leasefs::metadata
