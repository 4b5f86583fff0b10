"""Records and checks histories on a running cluster, from one machine or from several.

LEASEFS_CONFIG names the cluster; recalls and evictions need an operator key. leasefs_test_client
must be in the directory of LEASEFS_BINARY.
"""

import argparse
import multiprocessing
import os
import socket
import sys
from pathlib import Path

from history import checker, clock, recorder
from history.checkpoint_workload import CheckpointWorkload
from history.descriptor_workload import DescriptorWorkload
from history.events import HistoryLog, load_operations
from history.name_workload import NameWorkload
from history.overwrite_workload import OverwriteWorkload
from history.row_workload import RowWorkload
from history.size_workload import SizeWorkload
from history.workload import LibraryWorkload, Workload
from support.client import Client
from support.protocol import Protocol

WORKLOADS = {"mixed": Workload, "checkpoint": CheckpointWorkload, "descriptors": DescriptorWorkload,
             "rows": RowWorkload, "names": NameWorkload, "overwrites": OverwriteWorkload,
             "sizes": SizeWorkload}


def parse_address(text):
    host, port = text.rsplit(":", 1)
    return host, int(port)


def create_log(arguments):
    arguments.output.mkdir(parents=True, exist_ok=True)
    return HistoryLog(arguments.output, clock.RemoteClock(arguments.clock) if arguments.clock
                      else clock.LocalClock())


def record_client(arguments):
    deadline = recorder.Deadline(arguments.duration)
    log = create_log(arguments)
    interface = "mount" if arguments.mount else "library"

    def create_workload(client):
        if arguments.mount or arguments.workload != "mixed":
            return WORKLOADS[arguments.workload](log, client, arguments.directory, interface)
        return LibraryWorkload(log, client, arguments.directory, int(arguments.lease * 1e9),
                               may_evict=not arguments.no_evictions)

    if arguments.mount:
        recorder.record_posix_client(create_workload, deadline, arguments.mount)
    else:
        recorder.record_library_client(create_workload, deadline)


def prepare_directory(arguments):
    client = Client()
    server_count = len(Protocol(client).list_data_servers())
    recorder.create_directory(client, arguments.directory, server_count)
    client.disconnect()


def record_clients(arguments):
    if arguments.clients == 1:
        return record_client(arguments)
    processes = [multiprocessing.Process(target=record_client, args=[arguments])
                 for _ in range(arguments.clients)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return any(process.exitcode for process in processes)


def record_final_reads(arguments):
    client = Client()
    paths = recorder.list_recorded_paths(client, arguments.directory)
    log = create_log(arguments)
    recorder.accept_losses(log, arguments.directory, paths)
    recorder.record_final_reads(log, arguments.directory, paths, client)


def serve_clock(arguments):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server_socket:
        server_socket.bind(arguments.listen)
        clock.serve_clock(server_socket)


def check_history(arguments):
    operations = load_operations(arguments.histories)
    report = checker.check_history(operations, len(os.sched_getaffinity(0)))
    print(report.format_text())
    final_paths = checker.list_existing_paths(
        [operation for operation in operations if operation.is_final])
    unread_paths = checker.list_existing_paths(operations) - final_paths
    if unread_paths or not final_paths:
        print(f"incomplete: no final read of {sorted(unread_paths)[:10] or 'any file'}")
    return bool(report.violations or unread_paths or not final_paths)


def parse_arguments():
    parser = argparse.ArgumentParser(prog="history", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, description, *parents):
        command = commands.add_parser(name, help=description, parents=parents)
        command.set_defaults(function=function)
        return command

    cluster = argparse.ArgumentParser(add_help=False)
    cluster.add_argument("--directory", default="/history", help="in leasefs; new for each history")
    logging = argparse.ArgumentParser(add_help=False, parents=[cluster])
    logging.add_argument("--output", type=Path, required=True, help="the directory for the logs")
    logging.add_argument("--clock", type=parse_address, metavar="HOST:PORT",
                         help="of serve-clock; required if several machines record")

    add_command("prepare", prepare_directory, "create the directory", cluster)
    command = add_command("record", record_clients, "run and log the workload", logging)
    command.add_argument("--duration", type=float, required=True, help="in seconds")
    command.add_argument("--clients", type=int, default=1, help="the number of processes")
    command.add_argument("--workload", choices=WORKLOADS, default="mixed")
    command.add_argument("--lease", type=float, default=10, help="the cluster's, in seconds")
    command.add_argument("--no-evictions", action="store_true")
    command.add_argument("--mount", help="use this mount point, with one client per mount")
    add_command("read-back", record_final_reads, "log a final read of every file", logging)
    command = add_command("serve-clock", serve_clock, "provide the reference clock")
    command.add_argument("--listen", type=parse_address, required=True, metavar="HOST:PORT")
    command = add_command("check", check_history, "check the logs below the directories")
    command.add_argument("histories", type=Path, nargs="+")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.function(parsed_arguments))
