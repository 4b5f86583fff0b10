"""Ordinary calls on files and names, and replayed tickets."""

from history import content
from history.scenarios.builder import violates


@violates("saved-write")
def saved_write_reads_as_zeros(history, is_wrong):
    write_id = history.save()
    history.read(content.HOLE if is_wrong else write_id)


@violates("saved-write")
def older_write_replaces_newer_one_by_committing_later(history, is_wrong):
    slow_handle = history.open("w")
    old_id = history.write(slow_handle)
    new_id = history.save()
    history.add("close", slow_handle)
    history.read(old_id if is_wrong else new_id)


@violates("saved-write")
def sync_reports_success_for_a_lost_write(history, is_wrong):
    handle = history.open("w")
    history.write(handle)
    history.add("sync", handle, **({} if is_wrong else {"error": "lease expired"}))
    history.read()


@violates("saved-write")
def read_only_handle_misses_a_later_commit(history, is_wrong):
    handle = history.open("r")
    write_id = history.save()
    history.read(content.HOLE if is_wrong else write_id, handle=handle)


@violates("saved-write")
def truncate_does_not_commit(history, is_wrong):
    handle = history.open("w")
    write_id = history.write(handle)
    history.add("truncate", handle, size=8)
    history.read(content.HOLE if is_wrong else write_id)


@violates("saved-write")
def earlier_piece_of_a_call_wins(history, is_wrong):
    handle = history.open("w")
    first_id, second_id = history.write_pieces(handle, (0, 8), (0, 8))
    history.add("close", handle)
    history.read(first_id if is_wrong else second_id)


@violates("saved-write")
def vectored_read_omits_a_piece(history, is_wrong):
    write_id = history.save(length=24)
    history.add("readv", history.open("r"), ranges=[(0, 8), (16, 8), (32, 8)],
                piece_runs=[[[0, 8, write_id]], [] if is_wrong else [[16, 24, write_id]], []])


@violates("saved-write")
def committed_relaxed_write_outranks_a_later_one(history, is_wrong):
    handle = history.open("w", is_relaxed=True)
    relaxed_id = history.write(handle)
    if is_wrong:
        history.add("sync", handle)
    history.save()
    history.add("close", handle)
    history.read(relaxed_id)


@violates("saved-write")
def relaxed_writes_of_one_handle_are_reordered(history, is_wrong):
    handle = history.open("w", is_relaxed=True)
    first_id, second_id = history.write(handle), history.write(handle)
    history.add("close", handle)
    history.read(first_id if is_wrong else second_id)


@violates("saved-write")
def file_is_empty_before_its_unlink(history, is_wrong):
    history.save()
    history.add("unlink", start=1000 if is_wrong else 40)
    history.read()


@violates("failed-handle")
def vectored_write_succeeds_after_lost_writes(history, is_wrong):
    handle = history.open("w")
    history.write_pieces(handle, (0, 8), (8, 8), error="[Errno 5] lost")
    history.write_pieces(handle if is_wrong else history.open("w"), (0, 8))


@violates("failed-handle")
def write_succeeds_after_lost_writes(history, is_wrong):
    handle = history.open("w")
    history.add("sync", handle, error="[Errno 5] lost" if is_wrong else "[Errno 110] timeout")
    history.write(handle)


@violates("atomic-commit")
def part_of_a_transaction_is_visible(history, is_wrong):
    handle = history.open("w")
    first_id, second_id = history.write(handle), history.write(handle, offset=8)
    for _ in range(2):
        history.read(content.HOLE if is_wrong else first_id, second_id)


@violates("atomic-commit")
def write_that_another_descriptor_has_read_is_lost(history, is_wrong):
    handle = history.open("rw")
    history.read(history.write(handle), handle=None if is_wrong else handle)
    history.read()


@violates("atomic-commit")
def size_includes_a_lost_write(history, is_wrong):
    history.write(history.open("w"))
    history.add("stat", size=8 if is_wrong else 0)
    history.read(*[content.HOLE] * is_wrong)


@violates("atomic-commit")
def write_appears_after_the_eviction(history, is_wrong):
    write_id = history.write(history.open("w"), client_id=7)
    history.add("evict", client_id=7 if is_wrong else 8)
    history.read()
    history.read(write_id)


@violates("atomic-commit")
def commit_splits_a_short_call(history, is_wrong):
    handle = history.open("w", interface="library")
    first_id, _ = history.write_pieces(handle, (0, 8), (8, 8), start=0 if is_wrong else -10**8)
    for _ in range(2):
        history.read(first_id)


@violates("atomic-commit")
def commit_splits_a_large_call_of_the_library(history, is_wrong):
    handle = history.open("w", interface="library" if is_wrong else "mount")
    [write_id] = history.write_pieces(handle, (0, 2 << 20))
    for _ in range(2):
        history.read(write_id)


@violates("atomic-commit")
def part_of_a_split_call_is_visible_without_an_earlier_write(history, is_wrong):
    handle = history.open("w", interface="mount")
    first_id = history.write(handle)
    [second_id] = history.write_pieces(handle, (8, 2 << 20))
    for _ in range(2):
        history.read(content.HOLE if is_wrong else first_id, second_id)


@violates("atomic-commit")
def write_appears_after_an_exclusive_layout(history, is_wrong):
    write_id = history.write(history.open("w"), client_id=7)
    history.add("layout", history.open("w"), offset=0 if is_wrong else 8, length=8, client_id=8)
    history.read()
    history.read(write_id)


@violates("local-read")
def read_misses_a_write_of_the_same_client(history, is_wrong):
    handle = history.open("w", instance_id="first")
    history.write(handle)
    history.read(handle=history.open("r", instance_id="first" if is_wrong else "second"))
    history.add("close", handle)


@violates("truncated-data")
def truncate_keeps_a_write_of_the_same_client(history, is_wrong):
    handle = history.open("w", instance_id="first")
    write_id = history.write(handle)
    history.add("truncate", history.open("w", instance_id="first"), size=0 if is_wrong else 8)
    history.add("close", handle)
    history.read(write_id)


@violates("write-order")
def reads_imply_that_relaxed_writes_of_one_handle_are_reordered(history, is_wrong):
    handle = history.open("w", is_relaxed=True)
    first_id, second_id = history.write(handle), history.write(handle, offset=8)
    other_id = history.save(length=16)
    history.add("close", handle)
    history.read(*((first_id, other_id) if is_wrong else (other_id, second_id)))


@violates("write-order")
def concurrent_write_ranks_between_the_parts_of_an_indivisible_call(history, is_wrong):
    other_id = history.save(length=16, start=0)
    handle = history.open("w", interface="library" if is_wrong else "mount")
    [write_id] = history.write_pieces(handle, (0, 2 << 20), start=0)
    history.add("close", handle)
    history.read(other_id, write_id, length=16)


@violates("write-order")
def concurrent_write_ranks_between_reordered_pieces(history, is_wrong):
    other_id = history.save(length=16, start=0)
    handle = history.open("w", interface="library" if is_wrong else "mount")
    first_id, _ = history.write_pieces(handle, (0, 8), (8, 2 << 20), start=0)
    history.add("close", handle)
    history.read(first_id, other_id, length=16)


@violates("write-order")
def mirrors_disagree_on_a_part_of_a_split_call(history, is_wrong):
    other_id = history.save(length=16, start=0)
    handle = history.open("w", interface="mount")
    [write_id] = history.write_pieces(handle, (0, 2 << 20), start=0)
    history.add("close", handle)
    history.add("read", history.open("r"), offset=0, length=16, runs=[[0, 16, write_id]])
    history.read(write_id, other_id if is_wrong else write_id, length=16)


@violates("ended-lease")
def evicted_client_commits(history, is_wrong):
    history.add("evict", client_id=7)
    history.save(client_id=7 if is_wrong else 8)


@violates("writable-read")
def writable_handle_misses_a_returned_write(history, is_wrong):
    handle = history.open("w")
    history.write(handle)
    history.read(handle=history.open("rw" if is_wrong else "r"))
    history.add("close", handle)


@violates("atomic-commit")
def handle_returns_to_older_bytes(history, is_wrong):
    old_id = history.save()
    handle = history.open("r")
    new_id = history.write(history.open("w"))
    for write_id in (new_id, old_id) if is_wrong else (old_id, new_id):
        history.read(write_id, handle=handle)


@violates("write-order")
def mirrors_disagree_on_concurrent_writes(history, is_wrong):
    first_id, second_id = history.save(start=0), history.save(start=0)
    history.read(first_id)
    history.read(second_id if is_wrong else first_id)


@violates("write-order")
def ranking_contradicts_real_time_through_a_third_write(history, is_wrong):
    first_id, last_id = history.save(), history.save(offset=8)
    long_id = history.save(length=16, start=0)
    history.read(first_id, long_id if is_wrong else last_id)


@violates("provenance")
def bytes_are_corrupt(history, is_wrong):
    write_id = history.write(history.open("w"))
    history.read(write_id + 1000 * is_wrong)


@violates("provenance")
def bytes_are_at_another_offset(history, is_wrong):
    history.read(history.write(history.open("w"), offset=8 * is_wrong))


@violates("truncated-data")
def truncated_bytes_return(history, is_wrong):
    write_id = history.save()
    history.add("truncate", history.open("w"), size=0)
    later_id = history.save(offset=8)
    history.read(write_id if is_wrong else content.HOLE, later_id)


@violates("truncated-data")
def uncommitted_write_survives_a_truncate_of_its_handle(history, is_wrong):
    handle = history.open("w")
    write_id = history.write(handle)
    history.add("truncate", handle, size=0 if is_wrong else 8)
    history.add("close", handle)
    history.read(write_id)


@violates("truncated-data")
def uncommitted_write_survives_a_truncate_to_the_committed_size(history, is_wrong):
    handle = history.open("w")
    write_id = history.write(handle)
    history.add("truncate", history.open("w"), size=0, **({} if is_wrong else {"start": 0}))
    history.add("close", handle)
    history.read(write_id)


@violates("size-regression")
def size_is_below_a_commit(history, is_wrong):
    history.save(offset=8)
    history.save()
    history.add("stat", size=8 if is_wrong else 16)


@violates("size-regression")
def size_decreases_without_a_truncate(history, is_wrong):
    history.add("truncate", history.open("w"), size=16, error="timeout")
    history.add("stat", size=16)
    if not is_wrong:
        history.add("truncate", history.open("w"), size=0)
    history.add("stat", size=0)


@violates("size-regression")
def committed_size_decreases(history, is_wrong):
    history.write(history.open("w"))
    history.add("stat", size=8, may_be_uncommitted=not is_wrong)
    history.add("stat", size=0, may_be_uncommitted=True)


@violates("size-provenance")
def size_lies_within_one_fuse_request(history, is_wrong):
    history.write_pieces(history.open("w", interface="mount"), (0, 8192 if is_wrong else 2 << 20))
    history.add("stat", size=4096)


@violates("size-provenance")
def size_lies_within_a_large_library_call(history, is_wrong):
    handle = history.open("w", interface="library" if is_wrong else "mount")
    history.write_pieces(handle, (0, 2 << 20))
    history.add("stat", size=4096)


@violates("size-provenance")
def size_lies_beyond_a_split_call(history, is_wrong):
    history.write_pieces(history.open("w", interface="mount"), (0, 2 << 20))
    history.add("stat", size=3 << 20 if is_wrong else 1 << 20)


@violates("size-provenance")
def size_is_rounded_up(history, is_wrong):
    history.save()
    history.add("stat", size=4096 if is_wrong else 8)


@violates("size-provenance")
def truncate_is_undone(history, is_wrong):
    history.save()
    history.add("truncate", history.open("w"), size=0)
    history.add("stat", size=8 if is_wrong else 0)


@violates("append")
def appends_share_an_offset(history, is_wrong):
    history.save(kind="append")
    history.save(kind="append", offset=0 if is_wrong else 8)


@violates("append")
def append_is_missing(history, is_wrong):
    write_id = history.save(kind="append", offset=None)
    history.read(*([] if is_wrong else [write_id]))


@violates("append")
def append_leaves_a_gap(history, is_wrong):
    write_id = history.save(kind="append", offset=None)
    history.read(*[content.HOLE] * is_wrong, write_id)


@violates("lock")
def two_clients_hold_the_lock(history, is_wrong):
    handles = history.open("rw"), history.open("rw")
    for handle in handles:
        history.add("lock", handle)
    for handle in handles:
        history.write(handle)
        has_expired = handle == handles[0] and not is_wrong
        history.add("unlock", handle, **({"error": "lease expired"} if has_expired else {}))


@violates("lock")
def exclusive_lock_overlaps_a_shared_one(history, is_wrong):
    handles = [history.open("rw") for _ in range(3)]
    history.add("lock", handles[0], is_shared=True)
    for handle, is_shared in (handles[1], True), (handles[2], not is_wrong):
        history.add("lock", handle, is_shared=is_shared)
        history.write(handle)
        history.add("unlock", handle)
    history.write(handles[0])
    history.add("unlock", handles[0])


@violates("existence")
def file_disappears_before_its_unlink(history, is_wrong):
    history.open("w")
    history.add("stat", error="[Errno 2] not found")
    history.add("unlink", start=30 if is_wrong else 22)


@violates("existence")
def file_disappears(history, is_wrong):
    history.open("w")
    history.add("stat", error="[Errno 2] not found" if is_wrong else "[Errno 5] timeout")


@violates("availability")
def final_read_fails(history, is_wrong):
    history.save()
    history.add("read", history.open("r", is_final=is_wrong), error="data lost")


@violates("availability")
def final_fetch_fails(history, is_wrong):
    history.add("fetch", path=None, name="name", is_final=is_wrong, error="data lost")


@violates("rename")
def rename_is_undone(history, is_wrong):
    old_id, new_id = history.rename(), history.rename()
    history.fetch(old_id if is_wrong else new_id)


@violates("rename")
def size_of_a_replaced_file_is_reported(history, is_wrong):
    history.rename()
    history.add("rename", path=None, name="name", length=24)
    history.add("fetch", path=None, name="name", size=16 if is_wrong else 24)


@violates("rename")
def size_matches_no_renamed_file(history, is_wrong):
    history.rename()
    history.rename()
    history.add("fetch", path=None, name="name", size=0 if is_wrong else 16)


@violates("rename")
def observed_rename_is_undone(history, is_wrong):
    old_id, new_id = history.rename(), history.rename(error="timeout")
    for rename_id in (new_id, old_id) if is_wrong else (old_id, new_id):
        history.fetch(rename_id)


@violates("rename")
def renamed_file_is_incomplete(history, is_wrong):
    history.fetch(history.rename(), length=8 if is_wrong else 16)


@violates("rename")
def name_is_missing_without_a_removal(history, is_wrong):
    history.fetch(None)
    history.add("remove", path=None, name="name", **({} if is_wrong else {"error": "timeout"}))
    history.rename()
    history.fetch(None)


@violates("rename")
def removed_name_returns(history, is_wrong):
    rename_id = history.rename()
    history.add("remove", path=None, name="name")
    history.fetch(rename_id if is_wrong else None)


@violates("rename")
def resent_removal_reports_a_missing_name(history, is_wrong):
    history.rename()
    history.add("remove", path=None, name="name", is_missing=is_wrong)


@violates("rename")
def resent_rename_reports_a_missing_source(history, is_wrong):
    history.rename(error="[Errno 2] not found" if is_wrong else "[Errno 110] timeout")


@violates("fence")
def ticket_is_accepted_after_the_recall(history, is_wrong):
    ticket_id = history.add("ticket", history.open("w"))
    history.add("recall", ticket_id=ticket_id)
    history.add("replay", ticket_id=ticket_id, lease_ns=1000, error_codes=[66, 66 * (not is_wrong)])


@violates("fence")
def ticket_is_accepted_after_its_expiry(history, is_wrong):
    ticket_id = history.add("ticket", history.open("w"))
    history.add("replay", ticket_id=ticket_id, lease_ns=1 if is_wrong else 1000, error_codes=[0])
