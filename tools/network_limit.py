#!/usr/bin/python3
"""Measures the all-to-all TCP throughput between sender and receiver machines.

Start `receive` on each data server machine and `send` on each client machine, with the same
--start-time. Each receiver prints its rate over the middle half of the run. Their sum, divided by
the number of mirrors, is the network limit of a checkpoint.
"""

import argparse
import json
import os
import selectors
import socket
import time

BUFFER_SIZE = 1 << 20


def receive_streams(port: int, start_time: float, duration_s: float) -> float:
    """Returns the MiB/s received on `port` during the middle half of the run."""
    selector = selectors.DefaultSelector()
    listener = socket.create_server(("", port), backlog=4096)
    selector.register(listener, selectors.EVENT_READ)
    buffer = bytearray(BUFFER_SIZE)
    byte_count = 0
    while (elapsed_s := time.time() - start_time) < duration_s:
        for key, _ in selector.select(0.1):
            if key.fileobj is listener:
                selector.register(listener.accept()[0], selectors.EVENT_READ)
                continue
            size = os.readv(key.fd, [buffer])
            if size == 0:
                selector.unregister(key.fileobj)
            elif duration_s / 4 <= elapsed_s < duration_s * 3 / 4:
                byte_count += size
    return byte_count / (1 << 20) / (duration_s / 2)


def send_streams(hosts: list[str], port: int, start_time: float, duration_s: float) -> None:
    """Sends random bytes to every host, as fast as each accepts them, until the run ends."""
    selector = selectors.DefaultSelector()
    time.sleep(max(0.0, start_time - time.time()))
    for host in hosts:
        connection = socket.socket()
        connection.setblocking(False)
        connection.connect_ex((host, port))
        selector.register(connection, selectors.EVENT_WRITE)
    buffer = os.urandom(BUFFER_SIZE)
    while time.time() < start_time + duration_s * 0.9:
        for key, _ in selector.select(0.1):
            os.write(key.fd, buffer)


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["send", "receive"])
    parser.add_argument("hosts", nargs="*", help="the receivers, for `send`")
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--duration", type=float, default=12, help="seconds")
    arguments = parser.parse_args()
    if arguments.mode == "send":
        send_streams(arguments.hosts, arguments.port, arguments.start_time, arguments.duration)
    else:
        rate = receive_streams(arguments.port, arguments.start_time, arguments.duration)
        print(json.dumps({"receive_mib_s": round(rate, 1)}))


if __name__ == "__main__":
    run_command()
