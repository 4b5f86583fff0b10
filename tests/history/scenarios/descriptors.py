"""Threads, mappings, commits by age, incomplete files and full disks."""

from history import content
from history.scenarios.builder import SECOND, violates


@violates("saved-write")
def sync_omits_a_write_of_another_thread(history, is_wrong):
    descriptor = history.open("w")
    first, second = history.share_descriptor(descriptor), history.share_descriptor(descriptor)
    history.write(**first)
    history.add("sync", **second, **({} if is_wrong else {"start": 40}))
    history.read()


@violates("atomic-commit")
def commit_omits_an_earlier_write_of_another_thread(history, is_wrong):
    descriptor = history.open("w")
    first, second = history.share_descriptor(descriptor), history.share_descriptor(descriptor)
    history.write(**first)
    later_id = history.write(**second, offset=8, **({} if is_wrong else {"start": 40}))
    for _ in range(2):
        history.read(content.HOLE, later_id)


@violates("failed-handle")
def write_succeeds_after_another_thread_has_lost_writes(history, is_wrong):
    descriptor = history.open("w")
    first, second = history.share_descriptor(descriptor), history.share_descriptor(descriptor)
    history.add("sync", **first, error="[Errno 5] lost")
    history.write(**second, **({} if is_wrong else {"start": 40}))


def fail_sync_beside_a_writer(history, other_instance_id):
    """Returns a handle whose sync has failed while another descriptor had an unsaved write."""
    handle = history.open("w", interface="mount", instance_id="first")
    history.write(history.open("w", interface="mount", instance_id=other_instance_id), offset=8)
    history.add("sync", handle, error="[Errno 5] lost")
    return handle


@violates("failed-handle")
def sync_reports_the_loss_of_another_mount(history, is_wrong):
    history.add("close", fail_sync_beside_a_writer(history, "second" if is_wrong else "first"))


@violates("failed-handle")
def sync_reports_the_loss_of_another_descriptor_twice(history, is_wrong):
    handle = fail_sync_beside_a_writer(history, "first")
    history.add("sync", handle, **({"error": "[Errno 5] lost"} if is_wrong else {}))
    history.add("close", handle)


@violates("saved-write")
def mapping_is_stale_after_a_lock(history, is_wrong):
    old_id = history.save()
    handle = history.open("rw")
    history.add("map", handle)
    history.save()
    history.add("lock" if is_wrong else "sync", handle)
    history.read(old_id, handle=handle, length=8, is_mapped=True)


@violates("saved-write")
def new_mapping_is_stale(history, is_wrong):
    handle = history.open("rw")
    history.save()
    history.add("map", handle, **({} if is_wrong else {"start": 20}))
    history.read(content.HOLE, handle=handle, length=8, is_mapped=True)


@violates("saved-write")
def write_back_restores_the_old_bytes_of_a_page(history, is_wrong):
    old_id = history.save(length=16)
    handle = history.open("rw")
    new_id = history.save()
    store_id = history.write(handle, offset=8, is_mapped=True, is_divisible=True)
    history.add("unlock", handle)
    history.read(old_id if is_wrong else new_id, store_id)


@violates("saved-write")
def unlock_does_not_save_a_store(history, is_wrong):
    handle = history.open("rw")
    history.write(handle, is_mapped=True, is_divisible=True)
    history.add("unlock", handle, **({} if is_wrong else {"error": "[Errno 5] lost"}))
    history.read(content.HOLE)


@violates("commit-age")
def idle_descriptor_is_not_committed(history, is_wrong):
    history.add("healthy", path=None, start=0, end=60 * SECOND)
    handle = history.open("w", interface="mount")
    history.write(handle)
    history.read(start=(7 if is_wrong else 5) * SECOND, end=8 * SECOND)
    history.add("close", handle, start=30 * SECOND, end=31 * SECOND)


@violates("commit-age")
def busy_descriptor_is_not_committed(history, is_wrong):
    history.add("healthy", path=None, start=0, end=60 * SECOND)
    handle = history.open("w", interface="mount")
    history.write(handle)
    history.read(start=(21 if is_wrong else 19) * SECOND, end=22 * SECOND)
    history.write(handle, offset=8, start=25 * SECOND, end=26 * SECOND)
    history.add("close", handle, start=30 * SECOND, end=31 * SECOND)


@violates("commit-age")
def commit_is_late_without_a_fault(history, is_wrong):
    history.add("healthy", path=None, start=(0 if is_wrong else 3) * SECOND, end=60 * SECOND)
    handle = history.open("w", interface="mount")
    history.write(handle)
    history.read(start=7 * SECOND, end=8 * SECOND)
    history.add("close", handle, start=30 * SECOND, end=31 * SECOND)


@violates("lost-write")
def lost_write_of_a_mount_reads_as_zeros(history, is_wrong):
    history.lose_write(interface="mount" if is_wrong else "library")
    history.read(content.HOLE, history.save(offset=8))


@violates("lost-write")
def zeros_follow_the_failed_close(history, is_wrong):
    history.lose_write(**({} if is_wrong else {"end": 1000}))
    history.read(content.HOLE, history.save(offset=8))


@violates("lost-write")
def loss_is_not_marked_without_a_call(history, is_wrong):
    history.add("healthy", path=None, start=0, end=60 * SECOND)
    history.write(history.open("w", interface="mount"))
    history.read(content.HOLE, history.save(offset=8), start=(7 if is_wrong else 5) * SECOND,
                 end=8 * SECOND)


@violates("lost-write")
def lost_write_reads_as_the_end_of_the_file(history, is_wrong):
    history.save()
    history.lose_write(offset=8, length=16)
    history.add("read", history.open("r"), offset=16 if is_wrong else 8, length=8, runs=[])


@violates("lost-write")
def mark_ends_without_a_truncate_of_its_range(history, is_wrong):
    history.lose_write()
    history.add("truncate", history.open("w"), size=8 if is_wrong else 0)
    history.read(content.HOLE, history.save(offset=8))


@violates("lost-write")
def lost_overwrite_reads_as_the_older_bytes(history, is_wrong):
    write_id = history.save()
    history.lose_write()
    if not is_wrong:
        history.add("accept_loss")
    history.read(write_id)


@violates("saved-write")
def read_on_a_mount_stops_before_a_byte_that_is_not_lost(history, is_wrong):
    write_id = history.save()
    history.save(offset=8 if is_wrong else 24)
    history.lose_write(offset=16)
    history.read(write_id, handle=history.open("r", interface="mount"))


@violates("saved-write")
def vectored_read_of_the_library_stops_before_a_lost_byte(history, is_wrong):
    write_id = history.save()
    history.save(offset=16)
    history.lose_write(offset=8)
    history.add("readv", history.open("r", interface="library" if is_wrong else "mount"),
                ranges=[(0, 16), (16, 8)], piece_runs=[[[0, 8, write_id]], []])


@violates("false-mark")
def file_without_a_lost_write_is_incomplete(history, is_wrong):
    history.save()
    if not is_wrong:
        history.lose_write(offset=8)
    history.add("accept_loss")


@violates("space")
def close_lacks_the_space_for_a_returned_write(history, is_wrong):
    handle = history.open("w")
    history.write(handle)
    history.write(handle, offset=8, error="[Errno 28] full")
    history.add("close", handle, **({"error": "[Errno 28] full"} if is_wrong else {}))


@violates("space")
def close_exceeds_the_quota_with_a_returned_write(history, is_wrong):
    handle = history.open("w")
    history.write(handle)
    history.write(handle, offset=8, error="[Errno 122] quota")
    history.add("close", handle, **({"error": "[Errno 122] quota"} if is_wrong else {}))


@violates("space")
def refused_write_is_visible(history, is_wrong):
    error = "[Errno 28] full" if is_wrong else "[Errno 110] timeout"
    history.read(history.write(history.open("w"), error=error))
