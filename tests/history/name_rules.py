"""Rules for the names that rotation.py replaces. Each yields (rule, message) for its violations."""

import bisect
import collections
import itertools
import math


class PrefixMaximum:
    """Holds (key, value) pairs."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self._keys = [key for key, _ in pairs]
        self._maxima = [-math.inf, *itertools.accumulate((value for _, value in pairs), max)]

    def get_maximum_below(self, key):
        """Returns the highest value whose key is less than `key`, or minus infinity."""
        return self._maxima[bisect.bisect_left(self._keys, key)]


def check_names(operations):
    operations_by_name = collections.defaultdict(list)
    for operation in operations:
        if operation.name:
            operations_by_name[operation.name].append(operation)
    for name_operations in operations_by_name.values():
        yield from _check_errors(name_operations)
        yield from _check_lookups(name_operations)


def _check_errors(operations):
    """A rename finds its saved source, also if it is resent, and the final fetches succeed."""
    for operation in operations:
        if operation.kind == "rename" and "[Errno 2]" in (operation.error or ""):
            yield "rename", f"{operation} did not find its source"
        if operation.is_final and not operation.is_successful:
            yield "availability", f"final {operation} failed"


def _check_lookups(operations):
    """A lookup finds the whole file of a rename, or none after a removal, and is not outdated.

    A fetch has either the `runs` of the file or only its `size`.
    """
    renames = {rename.id: rename for rename in operations if rename.kind == "rename"}
    removals = [removal for removal in operations
                if removal.kind == "remove" and not removal.is_missing]
    lookups = [lookup for lookup in operations
               if lookup.is_successful and (lookup.kind == "fetch" or lookup.is_missing)]
    updates = [*renames.values(), *removals]
    applied_by = {update.id: update.end for update in updates}
    sources = {lookup.id: _list_sources(lookup, renames) for lookup in lookups}
    for lookup in lookups:
        if len(sources[lookup.id]) == 1:
            [rename] = sources[lookup.id]
            applied_by[rename.id] = min(applied_by[rename.id], lookup.end)
    update_starts = PrefixMaximum((applied_by[update.id], update.start) for update in updates)
    removal_ends = PrefixMaximum((removal.start, removal.end) for removal in removals)

    for lookup in lookups:
        rename = max(sources[lookup.id], key=lambda source: applied_by[source.id], default=None)
        if not rename and not lookup.is_missing:
            found = lookup.runs[:3] if lookup.size is None else f"{lookup.size} bytes"
            yield "rename", f"{lookup} found {found}, which is no whole renamed file"
            continue
        source_time = (applied_by[rename.id] if rename
                       else removal_ends.get_maximum_below(lookup.end + 1))
        if source_time < update_starts.get_maximum_below(lookup.start):
            yield "rename", f"{lookup} found {rename or 'no file'}, which had been replaced"


def _list_sources(lookup, renames):
    """Returns the rename whose whole file `lookup` has read, or those that explain its size."""
    if lookup.size is not None:
        return [rename for rename in renames.values()
                if rename.length == lookup.size and rename.start <= lookup.end]
    rename = renames.get(lookup.runs[0][2]) if lookup.runs else None
    if rename and rename.start <= lookup.end and lookup.runs == [[0, rename.length, rename.id]]:
        return [rename]
    return []
