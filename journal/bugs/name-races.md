# A directory listed as empty, and calls failed after they had taken effect

An independent tester, a model, found all three. The tests are in `tests/applications/test_name_races.py`.

## `rmdir` hid another directory

Another machine renamed `output` to `previous` and made a new `output` between the lookup and the removal. The mount removed the new directory, and the
kernel marked the old one as dead. `previous` then listed as empty for as long as anything held it. A rename onto a directory did the same.

REMOVE and RENAME now carry the directory that the calling thread has looked up. On a mismatch the mount replies `ESTALE`, and the kernel resolves the
path again. It costs no request. A metadata server of an earlier release ignores the field.

Giving the directory a new node at its next lookup needs no new field, but a process inside it would still see it as empty.

## `EIO` after a lost reply

The reply to a resent request has only a file id if the inode has been removed or the layout has ended. The mount passed on a mode of 0, which the
kernel rejects. After a CREATE it then sends no RELEASE, so the file also stayed open. The client now takes the attributes from its reopen, and the mount
fills in what is still missing from the node or the request.

## `ELOOP` below a working directory

After another machine had made a directory's parent its child, the lookup returned the cached node of an ancestor. The kernel refuses that and does not
repeat the call. Such a lookup now gets a new node at once.
