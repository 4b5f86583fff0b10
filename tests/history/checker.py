"""Checks a history against the promises. docs/design/fault-tests.md maps the rules to them."""

import collections
import concurrent.futures
import dataclasses
import errno
import itertools
import multiprocessing
import re

from history import data_rules, loss_rules, metadata_rules, name_rules
from history.file_history import FileHistory
from history.normalization import cut_at_unlink, shorten_stopped_reads, split_vectored_calls

FILE_RULES = (
    data_rules.check_provenance,
    data_rules.check_visibility,
    data_rules.check_appends,
    loss_rules.check_lost_writes,
    loss_rules.check_marks,
    loss_rules.check_space,
    metadata_rules.check_size_lower_bound,
    metadata_rules.check_size_provenance,
    metadata_rules.check_existence,
    metadata_rules.check_locks,
    metadata_rules.check_evictions,
    metadata_rules.check_failed_handles,
)
COUNTED_VARIANTS = ("final", "relaxed", "shared", "flock", "additional", "mapped", "threaded",
                    "unchecked", "held", "hole")
MAX_VIOLATIONS_PER_RULE = 3  # For each file.


@dataclasses.dataclass
class Report:
    violations: list  # Of (rule, message).
    coverage: collections.Counter  # Successful operations by kind, faults and ticket replays.
    errors: collections.Counter  # Failed operations by kind and message.

    def format_text(self, max_violation_count=10):
        lines = [f"{rule}: {message}" for rule, message in self.violations[:max_violation_count]]
        lines += [f"{count} failed: {error}" for error, count in self.errors.most_common()]
        lines.append(f"coverage: {dict(sorted(self.coverage.items()))}")
        rule_counts = collections.Counter(rule for rule, _ in self.violations)
        lines.append(f"violations: {dict(rule_counts) or 'none'}")
        return "\n".join(lines)


def check_history(operations, process_count=1):
    evictions = {}
    operations_by_path = collections.defaultdict(list)
    for operation in operations:
        if operation.kind == "evict":
            evictions[operation.client_id] = min(
                operation.end, evictions.get(operation.client_id, operation.end))
        elif operation.path:
            operations_by_path[operation.path].append(operation)
    healthy_periods = [operation for operation in operations
                       if operation.kind == "healthy" and operation.is_successful]
    arguments = (operations_by_path.values(), itertools.repeat(evictions),
                 itertools.repeat(healthy_periods))
    if process_count == 1:
        results = list(map(_check_file, *arguments))
    else:
        context = multiprocessing.get_context("fork")
        with concurrent.futures.ProcessPoolExecutor(process_count, context) as pool:
            results = list(pool.map(_check_file, *arguments))
    violations = [*itertools.chain(*results), *metadata_rules.check_fences(operations),
                  *name_rules.check_names(operations)]
    return Report(violations, _count_coverage(operations), _count_errors(operations))


def list_existing_paths(operations):
    opened_paths = {operation.path for operation in operations
                    if operation.kind == "open" and operation.is_successful}
    return opened_paths - {operation.path for operation in operations if operation.kind == "unlink"}


def _check_file(operations, evictions, healthy_periods):
    operations = split_vectored_calls(shorten_stopped_reads(cut_at_unlink(operations)))
    history = FileHistory(list(operations), evictions, healthy_periods)
    return [violation for check_rule in FILE_RULES
            for violation in itertools.islice(check_rule(history), MAX_VIOLATIONS_PER_RULE)]


def _count_coverage(operations):
    coverage = collections.Counter()
    for operation in operations:
        if operation.is_successful:
            detail = operation.fault or operation.interface
            coverage[f"{operation.kind}:{detail}" if detail else operation.kind] += 1
            coverage.update(f"{operation.kind}:{variant}" for variant in COUNTED_VARIANTS
                            if getattr(operation, f"is_{variant}"))
    for replay, cause in metadata_rules.classify_replays(operations):
        if cause or 0 in replay.error_codes:
            coverage[f"replay:after {cause}" if cause else "replay:accepted while valid"] += 1
    coverage.update("call after lost writes"
                    for _ in metadata_rules.list_calls_after_loss(operations))
    return coverage


def _count_errors(operations):
    """Omits calls on a missing file, and the loser of two renames to the name of a directory."""
    return collections.Counter(
        f"{operation.kind}{' (mapped file)' if '.mapped' in (operation.path or '') else ''}: "
        f"{re.sub(r'(?<!Errno )(?<![0-9])[0-9]+', 'N', operation.error)}"
        for operation in operations
        if operation.error and not operation.has_errno(errno.ENOTEMPTY) and not (
            operation.kind in ("open", "stat", "unlink") and operation.has_errno(errno.ENOENT)))
