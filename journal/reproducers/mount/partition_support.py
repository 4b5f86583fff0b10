"""A mount whose metadata replies can be dropped while they are in flight."""
import contextlib
import socket
import time

import mount_support


class DroppingProxy(mount_support.DelayProxy):
    """While `is_dropping`, a connection is closed in place of its next reply."""
    is_dropping = False

    def send_chunks(self, destination, chunks):
        is_reply = destination.getsockname()[1] == self.port
        with contextlib.suppress(OSError):
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                if is_reply and self.is_dropping:
                    break
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def add_droppable_mount(testbed):
    """Returns the path of a new mount and its DroppingProxy."""
    mount_support.DelayProxy = DroppingProxy
    return testbed.add_proxied_mount()
