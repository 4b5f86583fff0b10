#!/usr/bin/python3
"""Measures what plain TCP achieves with the connections and messages of a checkpoint.

Start `receive` on each server machine and `send` on each client machine, with the same
--start-time. Every connection repeats one exchange: it announces a message, sends it when the
receiver has granted it, and waits for the reply. A message of 0 bytes needs no grant, like a
request to the metadata server. Each receiver prints its totals and the time of its last reply. The
latest of those times is the network limit of the same traffic through leasefs.
"""

import argparse
import concurrent.futures
import dataclasses
import json
import os
import random
import resource
import selectors
import socket
import struct
import time

MIB = 1 << 20
TCP_CONGESTION = socket.TCP_CONGESTION  # type: ignore[attr-defined]  # Missing from mypy 1.0.
# The size of a message, padded to that of a small leasefs frame. Grants and replies are as long.
HEADER = struct.Struct("<Q56x")
CONCURRENT_CONNECT_COUNT = 16


@dataclasses.dataclass(slots=True)
class Stream:
    connection: socket.socket
    message_size: int = 0
    remaining_size: int = 0  # Of the current message.
    remaining_count: int = 0
    is_granted: bool = False


def configure_socket(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic")
    return connection


def receive_messages(port: int, stream_count: int, window_size: int) -> dict[str, float]:
    """Returns once `stream_count` connections have ended."""
    selector = selectors.DefaultSelector()
    listener = socket.create_server(("", port), backlog=65535)
    selector.register(listener, selectors.EVENT_READ)
    buffer = memoryview(bytearray(MIB))
    waiting: list[Stream] = []
    granted_size = byte_count = message_count = 0
    end_time = 0.0
    while stream_count > 0:
        for key, _ in selector.select():
            if key.fileobj is listener:
                connection = configure_socket(listener.accept()[0])
                selector.register(connection, selectors.EVENT_READ, Stream(connection))
                continue
            stream = key.data
            if stream.remaining_size > 0:
                stream.remaining_size -= stream.connection.recv_into(buffer[:stream.remaining_size])
            elif header := stream.connection.recv(HEADER.size, socket.MSG_WAITALL):
                stream.message_size = stream.remaining_size = HEADER.unpack(header)[0]
                if stream.message_size > 0:
                    waiting.append(stream)
            else:
                selector.unregister(stream.connection)
                stream.connection.close()
                stream_count -= 1
                continue
            if stream.remaining_size == 0:
                stream.connection.send(HEADER.pack(0))
                granted_size -= stream.message_size
                byte_count += stream.message_size
                message_count += 1
                end_time = time.time()
        while waiting and granted_size < window_size:
            stream = waiting.pop(random.randrange(len(waiting)))
            granted_size += stream.message_size
            stream.connection.send(HEADER.pack(0))
    return {"received_mib": round(byte_count / MIB), "messages": message_count, "end": end_time}


def send_messages(streams: list[Stream], start_time: float) -> None:
    selector = selectors.DefaultSelector()
    payload = memoryview(os.urandom(MIB))
    if time.time() > start_time:
        raise SystemExit(f"connecting ended {time.time() - start_time:.1f} s after --start-time")
    time.sleep(max(0.0, start_time - time.time()))
    for stream in streams:
        stream.connection.setblocking(False)
        stream.connection.send(HEADER.pack(stream.message_size))
        selector.register(stream.connection, selectors.EVENT_READ, stream)
    while selector.get_map():
        for key, events in selector.select():
            stream = key.data
            if events & selectors.EVENT_READ:
                stream.connection.recv(HEADER.size)
                stream.is_granted = stream.message_size > 0 and not stream.is_granted
                if stream.is_granted:
                    stream.remaining_size = stream.message_size
                else:
                    stream.remaining_count -= 1
                    if stream.remaining_count > 0:
                        stream.connection.send(HEADER.pack(stream.message_size))
                    else:
                        selector.unregister(stream.connection)
                    continue
            stream.remaining_size -= stream.connection.send(payload[:stream.remaining_size])
            events = selectors.EVENT_WRITE if stream.remaining_size > 0 else selectors.EVENT_READ
            if events != key.events:
                selector.modify(stream.connection, events, stream)
    # The packets of the closes must not delay the messages of slower senders.
    time.sleep((time.time() - start_time) / 2)


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["send", "receive"])
    parser.add_argument("hosts", nargs="*", help="the receivers, for `send`")
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--senders", type=int, default=1, help="their number, for `receive`")
    parser.add_argument("--window-kib", type=int, default=1536,
                        help="the limit on granted bytes, for `receive`")
    parser.add_argument("--connections", type=int, default=1, help="per sender and receiver")
    parser.add_argument("--message-size", type=int, default=MIB, help="in bytes, for `send`")
    parser.add_argument("--messages", type=int, default=64, help="per connection, for `send`")
    arguments = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    if arguments.mode == "send":
        hosts = arguments.hosts * arguments.connections
        random.shuffle(hosts)
        with concurrent.futures.ThreadPoolExecutor(CONCURRENT_CONNECT_COUNT) as executor:
            connections = executor.map(socket.create_connection,
                                       [(host, arguments.port) for host in hosts])
        send_messages([Stream(configure_socket(connection), arguments.message_size,
                              remaining_count=arguments.messages) for connection in connections],
                      arguments.start_time)
    else:
        totals = receive_messages(arguments.port, arguments.senders * arguments.connections,
                                  arguments.window_kib * 1024)
        totals["elapsed_s"] = round(totals.pop("end") - arguments.start_time, 2)
        print(json.dumps(totals))


if __name__ == "__main__":
    run_command()
