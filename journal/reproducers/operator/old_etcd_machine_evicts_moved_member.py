"""OP23, CO39: a member moves to another machine, and two of three members suffice.
Trigger: the machine of etcd2 fails, and the member is moved as docs/operations.md says. The old
machine is repaired and starts its service with its old configuration. Both services are restarted
after an exit, as by the shipped unit. In the control the old machine stays off.
Expected: the old machine is refused, and the moved member keeps running.
Got: each removes the other from the membership and erases its own directory, without end."""
import time

from harness import log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer


def count_log_lines(cluster, name, text):
    with open(f"{cluster.directory}/{name}.log", errors="replace") as log:
        return log.read().count(text)


def check_membership(cluster):
    cluster.put_file("/file", b"content")
    cluster.stop_nodes("etcd2")
    members = cluster.read_option("etcd2", "members")
    host = members[2].split("=")[1].split(":")[0]
    members[2] = f"etcd2={host}:19000:19001"
    for name in ("etcd0", "etcd1"):
        cluster.write_option(name, "members", members)
    cluster.write_option("mds0", "etcd_endpoints",
                         [member.split("=")[1].rsplit(":", 1)[0] for member in members])
    old_command = ["etcd", "run", "--config", cluster.get_config_path("etcd2")]
    commands = {"new": old_command + ["--members", ",".join(members),
                                      "--data-dir", f"{cluster.directory}/moved"]}
    processes = {"new": cluster.spawn_server("new", *commands["new"])}
    assert wait_until(lambda: count_log_lines(cluster, "new", "votes again"), 30) is not None
    time.sleep(3)
    if not IS_CONTROL:
        commands["old"] = old_command
        processes["old"] = cluster.spawn_server("old", *old_command)
    exit_count = 0
    for _ in range(45):
        time.sleep(1)
        for name, process in processes.items():
            if process.poll() is not None:
                exit_count += name == "new"
                processes[name] = cluster.spawn_server(name, *commands[name])
    log_line({name: count_log_lines(cluster, name, "rejoins as a learner") for name in processes})
    erase_count = count_log_lines(cluster, "new", "rejoins as a learner") - 1
    return (exit_count == erase_count == 0, "that the moved member keeps running",
            f"{exit_count} exits and {erase_count} erasures of its directory in 45 s")


run_reproducer(check_membership, "--data-servers", 2, "--metadata-servers", 1)
