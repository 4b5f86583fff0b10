# Stores into a mapping vanished, failed, or undid a truncate or a write

Independent testers (models) found all five, with no fault. The tests are in `tests/applications/test_mapped_stores.py`.

## Beside `copy_file_range`

After the reply the kernel drops the whole pages of the range, dirty or not. A store into the rest of the first or last page vanished, and `msync`
succeeded. If the target has been opened with `O_RDWR` and the range is not aligned, the mount now replies `EOPNOTSUPP`, and the kernel copies with
write requests of 64 KiB. It checks again after the copy. `cp` opens its target write-only and keeps the fast path.

## Past the cached size

Another machine extended a file within its mapped last page. The kernel ends a write-back at its cached size, so a store beyond it vanished.
Kernels with iomap zero those bytes before the mount hears of them, and recent ones do so too when a SETATTR reply raises the size.

- A `read` past the cached size, and every SETATTR or LINK that is no resize, first update the size with a probe, whose invalidation writes the
  whole page back. So a program that learns the size through the mount has its stores saved.
- Otherwise the mount cannot know whether there was a store. It saves the others in the page, reports `EIO` and marks the rest of the page as lost.
  That also hits a program that stored only below the old size, which worked before. I found no way to tell the two apart.
- A local write that is still extending the file is no such case. But the kernel may zero its bytes in the cached page, and the next write-back
  would take the zeros for stores.

This fix had [four defects of its own](last-mapped-page.md).

## Beside a local truncate

A page was read between the update of its digest and the truncate, so the write-back blamed another writer and failed with `EIO`. Reads for the page
cache now wait for a local truncate, and the digest changes only after it has succeeded.

## Beside another machine's truncate

A write-back compared the pages with the file and then wrote the differences. A truncate in between was undone: the file had its old size, with
zeros before the stores. The write now has a precondition, checked when it takes its stamp, that the view has not changed since the comparison.
After a truncate it needs a new layout, which brings the new view, and the comparison is repeated. After eight attempts only the size must still
fit, so that commits to other ranges cannot starve it. Each repetition costs a read.

## Beside another machine's write

That write came between the comparison and the write of the stores, which took the later stamp and replaced it, with no error on either machine. The
precondition does not help, because an uncommitted write changes no view. The write-back now takes its stamps first, waits until they have passed,
and then reads. A write that the read does not see has a later stamp and wins.

| Option | Verdict |
| --- | --- |
| An exclusive layout of the pages | Each write-back recalls every other writer and splits its layout, up to the limit of segments. |
| An exclusive layout of the file | Machines that store into their own pages would recall each other between comparison and write. |
| Stamps before the read | Chosen. No request is added; the ordering wait moves before the read and grows by 0.5 ms per MiB, for one stamp per possible run. |
