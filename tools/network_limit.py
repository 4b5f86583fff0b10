#!/usr/bin/python3
"""Measures the all-to-all TCP throughput between sender and receiver machines.

Start `receive` on each data server machine and `send` on each client machine, with the same
--start-time. Like a striped checkpoint, every sender sends the same amount to every receiver. Each
receiver prints its bytes and the time of the last one. The sum of the bytes, divided by the latest
time and by the number of mirrors, is the network limit of a checkpoint.
"""

import argparse
import json
import os
import selectors
import socket
import time

MIB = 1 << 20
TCP_CONGESTION = socket.TCP_CONGESTION  # type: ignore[attr-defined]  # Missing from mypy 1.0.


def receive_streams(port: int, stream_count: int) -> int:
    """Returns the number of bytes received on `port`, once `stream_count` streams have ended."""
    selector = selectors.DefaultSelector()
    listener = socket.create_server(("", port), backlog=4096)
    selector.register(listener, selectors.EVENT_READ)
    buffer = bytearray(MIB)
    byte_count = 0
    while stream_count > 0:
        for key, _ in selector.select():
            if key.fileobj is listener:
                selector.register(listener.accept()[0], selectors.EVENT_READ)
                continue
            size = os.readv(key.fd, [buffer])
            byte_count += size
            if size == 0:
                selector.unregister(key.fileobj)
                stream_count -= 1
    return byte_count


def send_streams(hosts: list[str], port: int, start_time: float, stream_size: int) -> None:
    """Sends `stream_size` random bytes to every host, as fast as each accepts them."""
    selector = selectors.DefaultSelector()
    time.sleep(max(0.0, (start_time - time.time()) / 2))
    remaining_sizes = {}
    for host in hosts:
        connection = socket.create_connection((host, port))
        connection.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic")
        connection.setblocking(False)
        selector.register(connection, selectors.EVENT_WRITE, connection)
        remaining_sizes[connection] = stream_size
    buffer = memoryview(os.urandom(MIB))
    time.sleep(max(0.0, start_time - time.time()))
    while selector.get_map():
        for key, _ in selector.select():
            remaining_sizes[key.data] -= key.data.send(buffer[:remaining_sizes[key.data]])
            if remaining_sizes[key.data] == 0:
                selector.unregister(key.data)
                key.data.close()


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["send", "receive"])
    parser.add_argument("hosts", nargs="*", help="the receivers, for `send`")
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--senders", type=int, default=1, help="their number, for `receive`")
    parser.add_argument("--size-mib", type=int, default=1024, help="per sender, for `send`")
    arguments = parser.parse_args()
    if arguments.mode == "send":
        send_streams(arguments.hosts, arguments.port, arguments.start_time,
                     arguments.size_mib * MIB // len(arguments.hosts))
    else:
        byte_count = receive_streams(arguments.port, arguments.senders)
        print(json.dumps({"received_mib": round(byte_count / MIB),
                          "elapsed_s": round(time.time() - arguments.start_time, 2)}))


if __name__ == "__main__":
    run_command()
