#include "metadata/restore/lost_found_service.h"

#include "metadata/namespace/inode_records.h"

namespace leasefs::metadata {
namespace {

constexpr int kLostFilesPerPage = 1024;

Result<const pb::LostFile*> get_lost_file(const State& state, FileId file_id) {
  if (const pb::LostFile* lost_file = find_value(state.lost_files, file_id)) return lost_file;
  return make_error(ErrorCode::kNotFound, "lost+found has no file with the id {}", file_id);
}

}  // namespace

Result<pb::ListLostFiles::Reply> LostFoundService::list_files(
    const Caller& /*caller*/, const pb::ListLostFiles::Request& request) {
  const State& state = term_.state;
  pb::ListLostFiles::Reply reply;
  for (auto next = state.lost_files.upper_bound(request.start_after());
       next != state.lost_files.end() && reply.entries_size() < kLostFilesPerPage; ++next) {
    const File& file = state.files.at(next->first);
    pb::ListLostFiles::Entry& entry = *reply.add_entries();
    *entry.mutable_file() = next->second;
    entry.set_size(file.size);
    entry.set_stored_bytes(file.size - file.allocation.hole_bytes);
    entry.set_may_mix_versions(!get_losses(file).unrecorded_report_ids.empty());
  }
  return reply;
}

Result<pb::RecoverLostFile::Reply> LostFoundService::recover_file(
    const Caller& /*caller*/, const pb::RecoverLostFile::Request& request) {
  const pb::Credentials superuser;
  ASSIGN_OR_RETURN(const ResolvedPath path, resolve_path(term_.state, superuser, request.location(),
                                                         /*follow_symlink=*/false));
  // The reply to an earlier copy of the request was lost.
  if (path.inode != nullptr && path.inode->get_id() == request.file_id()) return {};
  ASSIGN_OR_RETURN(const pb::LostFile* lost_file, get_lost_file(term_.state, request.file_id()));
  if (lost_file->cause() == pb::LostFile::UNREADABLE) {
    return make_error(ErrorCode::kNotSupported,
                      "an earlier release has written file {} with an unknown stripe unit; restore "
                      "a backup that has the file, or repeat the restore with that unit as the "
                      "metadata servers' stripe_unit",
                      request.file_id());
  }
  RETURN_IF_ERROR(check_new_entry(superuser, path, /*is_directory=*/false));
  RETURN_IF_ERROR(check_link_quotas(term_.state, quota_grants_,
                                    term_.state.inodes.at(request.file_id()),
                                    path.directory->get_id()));
  RETURN_IF_ERROR(directory_leases_.check_changes({}, {path.directory}));
  stored::Record record;
  add_entry(record, path, request.file_id());
  record.add_mutations()->set_remove_lost_file(request.file_id());
  term_.write_record(std::move(record));
  return {};
}

Result<pb::RemoveLostFile::Reply> LostFoundService::remove_file(
    const Caller& /*caller*/, const pb::RemoveLostFile::Request& request) {
  RETURN_IF_ERROR(get_lost_file(term_.state, request.file_id()));
  stored::Record record;
  record.add_mutations()->set_remove_lost_file(request.file_id());
  term_.write_record(std::move(record));
  return {};
}

}  // namespace leasefs::metadata
