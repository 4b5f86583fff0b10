"""Bounds on one machine's monotonic clock, for ordering operations without wall clocks."""

import socket
import struct
import threading
import time

MAX_DRIFT = 200e-6  # Between the monotonic clocks of two machines.
PROBE_INTERVAL = 0.1
TIME_FORMAT = struct.Struct("!q")
REPLY_FORMAT = struct.Struct("!qq")


class LocalClock:
    """For histories that are recorded on one machine."""

    get_earliest_time = get_latest_time = staticmethod(time.monotonic_ns)


class RemoteClock:
    """Bounds the clock of serve_clock() at `address`, from probe round trips and MAX_DRIFT.

    Lost or slow probes widen the bounds and never invalidate them. The server's machine must not
    reboot during a history.
    """

    def __init__(self, address, timeout=60):
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.connect(address)
        self._socket.settimeout(1)
        self._samples = []  # (local send time, reference time, local receive time)
        self._best_samples = None
        deadline = time.monotonic() + timeout
        while len(self._samples) < 8:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no clock server answers at {address}")
            self._probe_server()
        threading.Thread(target=self._probe_periodically, daemon=True).start()

    def get_earliest_time(self):
        return compute_lower_bound(self._best_samples[0], time.monotonic_ns())

    def get_latest_time(self):
        return compute_upper_bound(self._best_samples[1], time.monotonic_ns())

    def _probe_periodically(self):
        while True:
            time.sleep(PROBE_INTERVAL)
            self._probe_server()

    def _probe_server(self):
        try:
            self._socket.send(TIME_FORMAT.pack(time.monotonic_ns()))
            send_time, reference_time = REPLY_FORMAT.unpack(self._socket.recv(REPLY_FORMAT.size))
        except OSError:
            time.sleep(PROBE_INTERVAL)
            return
        now = time.monotonic_ns()
        self._samples = [*self._samples[-63:], (send_time, reference_time, now)]
        self._best_samples = (
            max(self._samples, key=lambda sample: compute_lower_bound(sample, now)),
            min(self._samples, key=lambda sample: compute_upper_bound(sample, now)))


def compute_lower_bound(sample, local_time):
    _, reference_time, receive_time = sample
    return reference_time + int((local_time - receive_time) * (1 - MAX_DRIFT))


def compute_upper_bound(sample, local_time):
    send_time, reference_time, _ = sample
    return reference_time + int((local_time - send_time) * (1 + MAX_DRIFT)) + 1


def serve_clock(server_socket):
    """Answers each probe on a bound UDP socket with the probe and the local monotonic time."""
    while True:
        probe, sender = server_socket.recvfrom(TIME_FORMAT.size)
        server_socket.sendto(probe + TIME_FORMAT.pack(time.monotonic_ns()), sender)
