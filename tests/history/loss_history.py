"""Makes random calls and faults on one file, and compares each result with a LossModel."""

import contextlib
import dataclasses
import errno
import os

from applications.evictions import resume_mount, stop_and_evict_mount
from applications.interpreter import execute_line, execute_successfully, start_interpreter
from history.loss_model import BLOCK_COUNT, Eviction, LossModel
from support.kernel import HAS_SHARED_MAPPINGS
from support.mount import Mount
from support.processes import wait_until

BLOCK_SIZE = 64 * 1024
MAX_NODE_COUNT = 3


@dataclasses.dataclass(eq=False)
class Node:
    """A mount with one program, which has the numbers of `descriptors` in `files`."""

    mount: Mount
    program: object
    is_rank: bool
    descriptors: list = dataclasses.field(default_factory=list)
    readable_descriptors: list = dataclasses.field(default_factory=list)
    eviction: Eviction | None = None


def try_call(function, *arguments):
    """Returns the result of `function`, or the exception if it fails with EIO."""
    try:
        return function(*arguments)
    except OSError as error:
        assert error.errno == errno.EIO, error
        return error


class LossHistory:
    def __init__(self, cluster, observer, name, generator):
        self.cluster = cluster
        self.random = generator
        self.model = LossModel(requires_complete=generator.random() < 0.5)
        self.name = f"{name}/step/ranks/file"
        self.root = observer.path / name
        self.path = observer.path / self.name
        self.nodes = []
        self.value = 0
        self.has_failed_over = False
        cluster.run_command("mkdir", f"/{name}", "--stripe-unit", BLOCK_SIZE, "--stripe-count", 3)
        os.setxattr(self.root, "system.leasefs.require_complete",
                    b"%d" % self.model.requires_complete)
        self.path.parent.mkdir(parents=True)
        self.path.touch()
        self.wait_for_releases()

    def run_steps(self, step_count):
        weights = {self.open_file: 5, self.write_blocks: 3, self.truncate_file: 2,
                   self.close_file: 2, self.requeue_job: 3, self.evict_node: 5,
                   self.resume_node: 4, self.add_name: 4, self.migrate_file: 1,
                   self.accept_loss: 0.3, self.fail_over: 0.1}
        try:
            self.requeue_job()
            while step_count > 0:
                step = self.random.choices(list(weights), list(weights.values()))[0]
                if step() is not False:
                    self.check_reads(self.check_marks())
                    step_count -= 1
        finally:
            for node in list(self.nodes):
                node.mount.process.kill()
                self.remove_node(node)

    # Helpers.

    def get_attributes(self):
        return self.cluster.run_json_command("stat", f"/{self.name}")

    def get_modify_time(self):
        """Only a commit of bytes or a truncate changes it."""
        return self.path.stat().st_mtime_ns

    def wait_for_releases(self):
        if not self.model.descriptors:
            wait_until(lambda: self.get_attributes()["open_transaction_count"] == 0,
                       "the last RELEASE has arrived")

    def run_statement(self, node, statement):
        result = execute_line(node.program, statement)
        print(f"{node.mount.path.name}: {statement}: {result}")
        assert result in ("ok", "EIO")
        return result == "ok"

    def choose_node(self):
        live_nodes = [node for node in self.nodes if node.eviction is None]
        if live_nodes and (len(self.nodes) >= MAX_NODE_COUNT or self.random.random() < 0.6):
            return self.random.choice(live_nodes)
        mount, is_rank = self.cluster.mount(), self.random.random() < 0.4
        program = start_interpreter(os.devnull, env={"PMIX_RANK": "0"} if is_rank else {})
        execute_successfully(program, "import mmap; files = {}")
        self.nodes.append(Node(mount, program, is_rank))
        return self.nodes[-1]

    def remove_node(self, node):
        self.nodes.remove(node)
        with contextlib.suppress(BrokenPipeError):
            node.program.communicate()
        node.mount.unmount()

    def choose_descriptor(self):
        choices = [(node, descriptor) for node in self.nodes if node.eviction is None
                   for descriptor in node.descriptors]
        return self.random.choice(choices) if choices else (None, None)

    def choose_blocks(self, end=BLOCK_COUNT):
        start = self.random.randrange(end)
        return range(start, self.random.randint(start + 1, min(start + 2, end)))

    def make_write(self, descriptor, blocks, is_store=False):
        """Returns a statement that writes a new `self.value`."""
        self.value += 1
        file = f"files[{descriptor.open_time}]"
        data = f"bytes([{self.value}]) * {len(blocks) * BLOCK_SIZE}"
        if not is_store:
            return f"os.pwrite({file}, {data}, {blocks.start * BLOCK_SIZE})"
        return (f"mapping = mmap.mmap({file}, {len(blocks) * BLOCK_SIZE}, "
                f"offset={blocks.start * BLOCK_SIZE}); mapping[:] = {data}")

    def choose_store(self, node, descriptor):
        return (HAS_SHARED_MAPPINGS and descriptor in node.readable_descriptors
                and self.model.size > 0 and not self.model.losses and self.random.random() < 0.4
                and all(other.is_writer for other in self.model.descriptors) | (
                    self.model.descriptors == [descriptor]))

    def open_descriptor(self, node, flags):
        if flags & os.O_TRUNC:
            self.model.truncate_file(0)
        descriptor = self.model.open_descriptor(may_be_reader=flags == os.O_RDWR)
        assert self.run_statement(node, f"files[{descriptor.open_time}] = "
                                        f"os.open('{node.mount.path / self.name}', {flags})")
        node.descriptors.append(descriptor)
        if flags & os.O_RDWR:
            node.readable_descriptors.append(descriptor)
        return descriptor

    def save_write(self, node, descriptor, blocks, is_store=False):
        ending = "mapping.flush(); mapping.close()" if is_store else (
            f"os.fsync(files[{descriptor.open_time}])")
        statement = self.make_write(descriptor, blocks, is_store)
        assert self.run_statement(node, f"{statement}; {ending}")
        self.model.save_write(descriptor, blocks, self.value)

    # Steps. One that is not possible returns False.

    def open_file(self):
        node = self.choose_node()
        flags = self.random.choice([os.O_RDWR] * 3 + [os.O_WRONLY] * 2 + [os.O_RDWR | os.O_TRUNC])
        descriptor = self.open_descriptor(node, flags)
        if self.random.random() < 0.3:  # Its writes are refused after an eviction.
            assert self.run_statement(
                node, f"fcntl.flock(files[{descriptor.open_time}], fcntl.LOCK_SH)")

    def write_blocks(self):
        node, descriptor = self.choose_descriptor()
        if node is None:
            return False
        is_store = self.choose_store(node, descriptor)
        self.save_write(node, descriptor,
                        self.choose_blocks(self.model.size if is_store else BLOCK_COUNT), is_store)

    def truncate_file(self, node=None, descriptor=None, size=None):
        if node is None:
            (node, descriptor), size = self.choose_descriptor(), self.random.randrange(BLOCK_COUNT)
        if node is None:
            return False
        assert self.run_statement(
            node, f"os.ftruncate(files[{descriptor.open_time}], {size * BLOCK_SIZE})")
        self.model.truncate_file(size)

    def close_file(self):
        """Of a whole node, whose unmount waits for its RELEASE requests."""
        node, _ = self.choose_descriptor()
        if node is None:
            return False
        print(f"{node.mount.path.name} is unmounted")
        self.remove_node(node)
        for descriptor in node.descriptors:
            self.model.close_descriptor(descriptor)

    def requeue_job(self):
        node = self.choose_node()
        descriptor = self.open_descriptor(node, os.O_WRONLY)
        blocks = self.random.choice([range(BLOCK_COUNT), range(3), self.choose_blocks()])
        self.save_write(node, descriptor, blocks)
        if self.random.random() < 0.5:
            self.truncate_file(node, descriptor, blocks.stop)
        assert self.run_statement(node, f"os.close(files[{descriptor.open_time}])")
        node.descriptors.remove(descriptor)
        self.model.close_descriptor(descriptor)
        self.wait_for_releases()

    def evict_node(self):
        """After a crash or during a stall, and often with an uncommitted write."""
        node, descriptor = self.choose_descriptor()
        if node is None:
            return False
        is_crash, blocks, lost_write = self.random.random() < 0.4, None, None
        modify_time = self.get_modify_time()
        if self.random.random() < 0.6:
            is_store = is_crash and self.choose_store(node, descriptor)
            blocks = self.choose_blocks(self.model.size if is_store else BLOCK_COUNT)
            assert self.run_statement(node, self.make_write(descriptor, blocks, is_store))
            self.model.start_writing()
        stop_and_evict_mount(self.cluster, node.mount)
        print(f"{node.mount.path.name} is evicted; is_crash={is_crash}")
        if blocks and self.get_modify_time() != modify_time:  # By the commit by age.
            self.model.save_write(descriptor, blocks, self.value)
        elif blocks:
            lost_write = self.model.create_lost_write(blocks, hides_older_bytes=True)
        node.eviction = self.model.evict_mount(node.descriptors, lost_write)
        if is_crash:
            node.mount.process.kill()
            self.remove_node(node)

    def resume_node(self):
        """Its program writes on and ignores all errors."""
        nodes = [node for node in self.nodes if node.eviction is not None]
        if not nodes:
            return False
        node, losses = self.random.choice(nodes), []
        resume_mount(node.mount)
        print(f"{node.mount.path.name} resumes")
        self.model.start_writing(is_writer=None)
        for descriptor in self.random.choices(node.descriptors, k=self.random.randrange(3)):
            blocks, modify_time = self.choose_blocks(), self.get_modify_time()
            has_returned = self.run_statement(node, self.make_write(descriptor, blocks))
            is_synced = self.run_statement(node, f"os.fsync(files[{descriptor.open_time}])")
            if not has_returned:
                losses.append(self.model.create_refusal(blocks, node.is_rank))
            elif is_synced or self.get_modify_time() != modify_time:
                self.model.save_write(descriptor, blocks, self.value)
            else:
                losses.append(self.model.create_lost_write(blocks, hides_older_bytes=False))
        for descriptor in node.descriptors:
            self.run_statement(node, f"os.fsync(files[{descriptor.open_time}])")
        self.remove_node(node)
        self.model.report_losses(node.eviction, losses)
        self.wait_for_releases()

    def add_name(self):
        other = self.root / "other"
        kind = self.random.choice(["replacement", "rename", "link", "parent", "ancestor"])
        source = {"parent": self.path.parent, "ancestor": self.root / "step"}.get(kind, self.path)
        if kind == "replacement":
            other.touch()
        error = try_call(os.link if kind == "link" else os.rename, source, other)
        print(f"{kind}: {error or 'ok'}")
        if not error and kind != "link":
            os.rename(other, source)
        other.unlink(missing_ok=True)
        attributes = self.check_marks()
        assert bool(error) == self.model.must_refuse_name(
            attributes["is_incomplete"], attributes["may_be_incomplete"], kind == "replacement")
        if not error:
            self.model.add_name()

    def migrate_file(self):
        if self.model.losses and self.model.descriptors:  # It would wait for those writers.
            return False
        print("migration")
        result = self.cluster.run_command("migrate", f"/{self.name}", "--wait", "--stripe-count",
                                          self.random.randint(1, 3), check=False)
        is_restricted = self.model.requires_complete and self.model.losses
        assert result.returncode == 0 or (is_restricted and "require_complete" in result.stderr)
        self.model.migrate_file()

    def accept_loss(self):
        print("accept-loss")
        self.cluster.run_command("accept-loss", f"/{self.name}")
        self.model.accept_loss()

    def fail_over(self):
        if self.has_failed_over:
            return False
        print("failover")
        self.has_failed_over = True
        name = self.cluster.get_active_metadata_server()
        self.cluster.kill_nodes(name)
        self.cluster.start_nodes([name])

    # Checks.

    def check_marks(self):
        attributes = self.get_attributes()
        is_marked = attributes["is_incomplete"] or attributes["may_be_incomplete"]
        print(f"    is_incomplete={attributes['is_incomplete']}, "
              f"may_be_incomplete={attributes['may_be_incomplete']}")
        assert is_marked in self.model.list_permitted_marks()
        assert attributes["is_incomplete"] >= self.model.must_be_incomplete()
        assert attributes["is_incomplete"] <= self.model.may_be_known_incomplete()
        assert attributes["size"] == self.model.size * BLOCK_SIZE
        self.model.observe_mark(is_marked)
        return attributes

    def check_reads(self, attributes):
        model = self.model
        is_restricted = model.requires_complete and bool(model.losses)
        descriptor = try_call(os.open, self.path, os.O_RDONLY)
        if is_restricted or (attributes["is_incomplete"] and model.size == 0):
            assert isinstance(descriptor, OSError)
            if model.size == 0:
                return
            descriptor = os.open(self.path, os.O_RDWR)
        assert not isinstance(descriptor, OSError)
        try:
            for index, block in enumerate(model.blocks[:model.size]):
                content = try_call(os.pread, descriptor, BLOCK_SIZE, index * BLOCK_SIZE)
                if isinstance(content, OSError):
                    assert is_restricted or attributes["is_incomplete"], index
                    assert not model.must_permit_read(index), index
                else:
                    assert not model.must_refuse_read(index), index
                    assert content == bytes([block.value]) * BLOCK_SIZE, index
        finally:
            os.close(descriptor)
        self.wait_for_releases()
