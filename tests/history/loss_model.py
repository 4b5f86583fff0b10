"""The rules of is_incomplete and may_be_incomplete, for one file of equal blocks.

A file *must* be marked while a loss is certain and uncured. It must be clear once no loss is left,
or a requeued job has replaced all that may be lost. Between the two, doubt permits either state.
Times come from one counter.
"""

import dataclasses
import itertools

BLOCK_COUNT = 4


@dataclasses.dataclass(eq=False)
class Descriptor:
    open_time: int
    # False while nobody has been able to write since its open. None if that is unknown.
    is_writer: bool | None


@dataclasses.dataclass
class Block:
    value: int = 0  # 0 for a hole.
    change_time: int = 0  # Of its last write, or of the last truncate that has covered it.
    open_time: int = 0  # Of the descriptor of that write; 0 for a hole.


@dataclasses.dataclass(eq=False)
class Loss:
    time: int  # Of the write call, or of the eviction of a writer that has not reported.
    blocks: range | None  # None if any block may lack a write.
    is_certain: bool = True
    is_incomplete: bool = False
    hides_older_bytes: bool = False


@dataclasses.dataclass(eq=False)
class Eviction:
    """That of a mount with writable descriptors, which may yet report."""

    time: int
    loss: Loss
    lost_write: Loss | None
    # These two are None if that is unknown.
    is_rewritten: bool | None = False
    is_retired: bool | None = False


class LossModel:
    def __init__(self, requires_complete):
        self.requires_complete = requires_complete
        self.blocks = [Block() for _ in range(BLOCK_COUNT)]
        self.size = 0
        self.descriptors = []
        self.losses = []
        self._clock = itertools.count(1)
        self._evictions = []
        self._idle_losses = []
        self._fault_time = 0  # A requeued job has opened the file after it.
        self._end_time = 0  # The open of the last descriptor that has grown or truncated it.
        self._lost_end = 0
        self._last_open_time = 0
        # An overwrite of the lost blocks may be a write-back of stale ones, or an append.
        self._needs_whole_rewrite = False

    # Calls.

    def open_descriptor(self, may_be_reader):
        is_writer = True
        if may_be_reader and self.size > 0:
            states = {descriptor.is_writer for descriptor in self.descriptors}
            is_writer = True if True in states else None if None in states else False
        descriptor = Descriptor(next(self._clock), is_writer)
        self.descriptors.append(descriptor)
        self._last_open_time = descriptor.open_time
        if is_writer is not False:
            self.start_writing(is_writer)
        return descriptor

    def close_descriptor(self, descriptor):
        self.descriptors.remove(descriptor)
        if not self.descriptors:
            self._idle_losses.clear()

    def start_writing(self, is_writer=True):
        """Any open descriptor may belong to the writer's job."""
        for descriptor in self.descriptors:
            descriptor.is_writer = descriptor.is_writer or is_writer
        self.losses += self._idle_losses
        self._idle_losses.clear()

    def save_write(self, descriptor, blocks, value):
        self.start_writing()
        for index in blocks:
            self.blocks[index] = Block(value, next(self._clock), descriptor.open_time)
        if blocks.stop > self.size:
            self._needs_whole_rewrite |= bool(self.losses)
            self.size = blocks.stop
            self._end_time = max(self._end_time, descriptor.open_time)

    def truncate_file(self, size):
        self.start_writing()
        self.size = size
        time = next(self._clock)
        self._end_time = max(self._end_time, min(
            (descriptor.open_time for descriptor in self.descriptors), default=0))
        self._lost_end = min(self._lost_end, size)
        self.blocks[size:] = [Block(change_time=time) for _ in self.blocks[size:]]
        if size == 0:
            self._clear_losses(is_rewritten=True)

    def add_name(self):
        """A rename or a link of the file, or a rename of a directory above it, has succeeded."""
        for eviction in self._evictions:
            eviction.is_retired = eviction.is_retired or eviction.is_rewritten

    def accept_loss(self):
        self._clear_losses(is_rewritten=None)

    def migrate_file(self):
        """It cures nothing and adds nothing, but a rewrite starts anew."""
        self._fault_time = next(self._clock)

    # Faults.

    def create_lost_write(self, blocks, hides_older_bytes):
        self._lost_end = max(self._lost_end, blocks.stop)
        return Loss(next(self._clock), blocks, is_incomplete=True,
                    hides_older_bytes=hides_older_bytes)

    def evict_mount(self, descriptors, lost_write):
        self._fault_time = next(self._clock)
        states = {descriptor.is_writer for descriptor in descriptors}
        loss = Loss(self._fault_time, None, is_certain=True in states)
        (self._idle_losses if states == {False} else self.losses).append(loss)
        for descriptor in descriptors:
            self.close_descriptor(descriptor)
        self._evictions.append(Eviction(self._fault_time, loss, lost_write))
        return self._evictions[-1]

    def report_losses(self, eviction, later_losses):
        """The mount has resumed, has lost or refused `later_losses`, and has closed the file."""
        # Below require_complete, the checks open the file for writing too.
        self._needs_whole_rewrite |= bool(
            later_losses or self.requires_complete or eviction.loss not in self.losses
            or self._last_open_time > min(loss.time for loss in self.losses))
        for losses in (self.losses, self._idle_losses):
            losses[:] = [loss for loss in losses if loss is not eviction.loss]
        if eviction.is_retired:
            return
        for loss in filter(None, [eviction.lost_write, *later_losses]):
            loss.is_certain &= eviction.is_retired is False
            if loss.blocks is None or not all(
                    self._is_truncated(loss, index) for index in loss.blocks):
                self.losses.append(loss)
        if later_losses:
            self._fault_time = next(self._clock)

    def create_refusal(self, blocks, is_rank):
        """The program may skip any of its other writes."""
        return dataclasses.replace(self.create_lost_write(blocks, False), blocks=None,
                                   is_incomplete=is_rank)

    # Results.

    def list_permitted_marks(self):
        """Returns the values that `is_incomplete or may_be_incomplete` may have."""
        if any(loss.is_certain for loss in self._list_uncured_losses()):
            return {True}
        return {False} if self._is_requeued() else {False, True}

    def must_be_incomplete(self):
        return any(loss.is_certain and loss.is_incomplete for loss in self._list_uncured_losses())

    def may_be_known_incomplete(self):
        return any(loss.is_incomplete for loss in self.losses)

    def observe_mark(self, is_marked):
        """Resolves doubt with the state that the file system shows."""
        if not is_marked:
            self._clear_losses(is_rewritten=self._is_whole_file_requeued() or None)

    def must_refuse_name(self, is_incomplete, may_be_incomplete, replaces_file):
        return is_incomplete or (may_be_incomplete and (replaces_file or self.requires_complete))

    def must_refuse_read(self, index):
        """For a descriptor that reads and writes."""
        block = self.blocks[index]
        return any(
            loss.is_certain and block.change_time < loss.time
            and (self.requires_complete or (loss.hides_older_bytes and index in loss.blocks))
            for loss in self._list_uncured_losses())

    def must_permit_read(self, index):
        """Also in a marked file, a requeued job reads back what it has written."""
        return self.blocks[index].open_time > self._fault_time

    def _list_uncured_losses(self):
        def is_cured(loss):
            if loss.blocks is not None:
                return all(self.blocks[index].change_time > loss.time for index in loss.blocks)
            return self.size > 0 and all(
                block.open_time > loss.time for block in self.blocks[:self.size])

        return [loss for loss in self.losses if not is_cured(loss)]

    def _is_truncated(self, loss, index):
        return index >= self.size and self.blocks[index].change_time > loss.time

    def _is_requeued(self):
        if any(loss.blocks is None or self._needs_whole_rewrite for loss in self.losses):
            return self._is_whole_file_requeued()
        indexes = [index for loss in self.losses for index in loss.blocks
                   if not self._is_truncated(loss, index)]
        return not indexes or all(map(self.must_permit_read, range(min(indexes), max(indexes) + 1)))

    def _is_whole_file_requeued(self):
        return (self.size >= max(self._lost_end, 1) and self._end_time > self._fault_time
                and all(map(self.must_permit_read, range(self.size)))
                and all(descriptor.open_time > self._fault_time for descriptor in self.descriptors))

    def _clear_losses(self, is_rewritten):
        self.losses.clear()
        self._needs_whole_rewrite = False
        if is_rewritten and self.size == 0:
            self._idle_losses.clear()
        for eviction in self._evictions:
            eviction.is_rewritten = eviction.is_rewritten or is_rewritten
