"""Single protocol messages, sent without the rules that the client library follows."""

import base64
import itertools
import os
import random

from support.client import ClientError, ErrorCode, encode_bytes, make_location
from support.processes import wait_until

TICKET_MAC_SIZE = 16
REQUEST_FRAME = 1


class Protocol:
    """Messages are dictionaries in the JSON mapping of Protocol Buffers."""

    def __init__(self, client):
        self._client = client

    def encode_message(self, type_name, fields):
        return self._client.run_command("encode", type=type_name, fields=fields)["payload"]

    def decode_message(self, type_name, data):
        return self._client.run_command("decode", data, type=type_name)

    def decode_ticket(self, ticket):
        return self.decode_message("Ticket", ticket[:-TICKET_MAC_SIZE])

    def get_method_id(self, method):
        return self._client.run_command("get_method_id", method=method)["id"]

    def exchange_frames(self, address, method_id, body, payload=b"", kind=REQUEST_FRAME,
                        timeout=60):
        """Returns the body and the payload of the reply."""
        reply = self._client.run_command(
            "exchange_frames", body + payload, address=address, method=method_id, kind=kind,
            body_size=len(body), timeout_ms=int(timeout * 1000))
        return reply["payload"][:reply["body_size"]], reply["payload"][reply["body_size"]:]

    def call_server(self, address, method, request, payload=b"", timeout=60):
        body, payload = self.exchange_frames(
            address, self.get_method_id(method), self.encode_message(f"{method}.Request", request),
            payload, timeout=timeout)
        return {**self.decode_message(f"{method}.Reply", body), "payload": payload}

    def locate_metadata_server(self):
        """Returns the address of the active server, or None."""
        for address in self._client.run_command("list_metadata_servers")["addresses"]:
            try:
                self.call_server(address, "Probe", {}, timeout=1)
                return address
            except ClientError:
                continue

    def call_metadata_server(self, method, request, timeout=60):
        """Sends the request once, to the server that is active now."""
        address = wait_until(self.locate_metadata_server, "a metadata server is active")
        return self.call_server(address, method, request, timeout=timeout)

    def list_data_servers(self):
        return self.call_metadata_server("GetServers", {})["servers"]

    def find_client_ids(self, pid):
        clients = self.call_metadata_server("GetStatus", {"list_clients": True})["clients"]
        return [int(client["client_id"]) for client in clients
                if base64.b64decode(client["name"]).endswith(b":%d" % pid)]

    def describe_placement(self, path):
        """Returns, for each stripe of `path`, the entries of list_data_servers() that hold it."""
        placement = self.call_metadata_server("DescribeLayout", {
            "context": {"credentials": get_process_credentials()},
            "location": make_location(path)})["placement"]
        placement = self._client.run_command(
            "expand_placement", self.encode_message("Placement", placement))
        servers = {server["server_id"]: server for server in self.list_data_servers()}
        replicas = (servers[server_id] for server_id in placement["server_ids"])
        return [list(itertools.islice(replicas, count)) for count in placement["replica_counts"]]

    def send_read(self, address, ticket, stripe=0, length=8, timeout=60):
        """Reads from the start of the first unit of `stripe`."""
        offset = stripe and stripe * self.decode_ticket(ticket)["stripe_unit"]
        return self.call_server(address, "Read", {
            "ticket": encode_bytes(ticket), "stripe": stripe, "offsets": [offset],
            "lengths": [length]}, timeout=timeout)["payload"]

    def send_write(self, address, ticket, stripe=0, data=b"rejected", transaction=1 << 40,
                   timeout=60):
        """Writes at the start of the first unit of `stripe`. Returns the server's incarnation."""
        fields = self.decode_ticket(ticket)
        batch = self._client.run_command(
            "describe_batch", data, layout_id=int(fields["layout_id"]), transaction=transaction,
            sequence=0, offset=stripe * fields["stripe_unit"], stamp=int(fields["expiry"]) - 1)
        request = {"tickets": [encode_bytes(ticket)], "parts": [{"stripe": stripe, "batch": batch}]}
        return self.call_server(address, "Write", request, data, timeout)["incarnation"]

    def replay_ticket(self, ticket, placement, timeout=60):
        """Sends a READ and a WRITE to every replica. Returns the error codes, 0 for success."""
        def get_error_code(send_request, address, stripe):
            try:
                send_request(address, ticket, stripe, timeout=timeout)
                return 0
            except ClientError as error:
                return error.code

        return [get_error_code(send_request, server["address"], stripe)
                for stripe, servers in enumerate(placement) for server in servers
                for send_request in (self.send_read, self.send_write)]


class ManualSession:
    """A lease that is renewed only on request, and whose holder answers no callback."""

    def __init__(self, protocol):
        self.protocol = protocol
        self.client_id = 0
        self._verifier = random.getrandbits(63)
        self._numbers = itertools.count(1)
        self.connect()

    def connect(self):
        """Returns the reply. After the first call, this is a reclaim."""
        reply = self.protocol.call_metadata_server("Connect", {
            "client_id": self.client_id, "verifier": self._verifier,
            "connection_number": next(self._numbers), "name": encode_bytes("manual")})
        self.client_id = self.client_id or int(reply["lease"]["client_id"])
        return reply

    def renew_lease(self):
        return self.protocol.call_metadata_server("Renew", {})["lease"]

    def create_context(self):
        return {"credentials": get_process_credentials(), "request_id": next(self._numbers)}

    def open_file(self, path):
        """Returns a writable layout of the whole file, with the ticket as bytes."""
        layout = self.protocol.call_metadata_server("Open", {
            "context": self.create_context(), "location": make_location(path), "read": True,
            "write": True, "create": True, "mode": 0o644, "iomode": "IOMODE_WRITE"})["layout"]
        return {**layout, "ticket": base64.b64decode(layout["ticket"])}

    def write_transaction(self, path, layout, data):
        """Writes `data` at offset 0 on every mirror. Returns the LAYOUTCOMMIT request for it."""
        def send_write(server):
            try:
                return self.protocol.send_write(server["address"], layout["ticket"], 0, data, 1)
            except ClientError as error:
                if error.code != ErrorCode.NOT_READY:
                    raise

        servers = self.protocol.describe_placement(path)[0]
        return {
            "context": self.create_context(), "layout_id": layout["layout_id"], "transaction": 1,
            "end_offset": len(data), "known_epoch": layout["epoch"],
            "batch_counts": {"bit_width": 1, "bits": encode_bytes(b"\x01")},
            "server_ids": [server["server_id"] for server in servers],
            "incarnations": [wait_until(lambda: send_write(server), f"{server} is ready")
                             for server in servers]}

    def commit_transaction(self, request):
        return self.protocol.call_metadata_server("LayoutCommit", request)


def get_process_credentials():
    return {"user_id": os.geteuid(), "group_ids": [os.getegid()]}
