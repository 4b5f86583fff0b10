"""A TCP relay that records the bytes it forwards, and can corrupt one of them."""

import contextlib
import socket
import threading


class Relay:
    """Use it as a context manager, which closes its sockets."""

    def __init__(self):
        self._lock = threading.Lock()
        self._sockets = []
        self._streams = []
        self._pending_flip = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for connection in list(self._sockets):
            _shut_down(connection)
            connection.close()

    def add_target(self, address):
        """Returns a new address whose connections are forwarded to `address`."""
        host, port = address.rsplit(":", 1)
        listener = socket.create_server(("127.0.0.1", 0))
        self._sockets.append(listener)
        _start_thread(self._accept_connections, listener, (host, int(port)))
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def has_forwarded(self, data):
        with self._lock:
            return any(data in stream for stream in self._streams)

    def count_forwarded_bytes(self):
        with self._lock:
            return sum(map(len, self._streams))

    def schedule_flip(self, is_from_server, offset):
        """Flips a bit at `offset` of the next stream in that direction to reach `offset`."""
        with self._lock:
            self._pending_flip = (is_from_server, offset)

    def has_pending_flip(self):
        with self._lock:
            return self._pending_flip is not None

    def _accept_connections(self, listener, target):
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(target)
                except OSError:
                    client.close()
                    continue
                self._sockets += [client, server]
                _start_thread(self._forward_stream, client, server, False)
                _start_thread(self._forward_stream, server, client, True)

    def _forward_stream(self, source, destination, is_from_server):
        stream = bytearray()
        with self._lock:
            self._streams.append(stream)
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                with self._lock:
                    start_offset = len(stream)
                    stream += data
                    flip = self._pending_flip
                    if flip and flip[0] == is_from_server and start_offset <= flip[1] < len(stream):
                        stream[flip[1]] ^= 1
                        self._pending_flip = None
                    data = stream[start_offset:]
                destination.sendall(data)
        _shut_down(source)
        _shut_down(destination)


def _start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _shut_down(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
