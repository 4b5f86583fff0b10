"""Checks that one ranking of the writes explains all reads of a file.

The graph has an edge from each node to those that it outranks. A write is one node, unless its call
is divisible: the parts of such a call have separate stamps, so it has a node per observed offset.
"""

import bisect
import collections
import graphlib
import itertools

from history.file_history import must_outrank

Node = collections.namedtuple("Node", "write offset")


def check_ranking(history, overwrites):
    """`overwrites` has a (visible write, hidden write, offset, end) for each observed range."""
    graph = collections.defaultdict(set)
    _add_overwrites(graph, overwrites)
    _add_call_bounds(graph)
    _add_real_time_order(graph, history)
    for operations in history.handles.values():
        _add_program_order(graph, [write for write in operations if write.kind == "write"])
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = [node.write for node in error.args[1] if isinstance(node, Node)]
        yield "write-order", f"each of these writes is outranked by the next: {cycle}"


def _get_node(write, offset=None):
    return Node(write, offset if write.is_divisible else None)


def _get_call_id(write):
    return (write.call_pieces or [write])[0].id


def _add_overwrites(graph, overwrites):
    offsets = sorted({offset for _, _, offset, _ in overwrites})
    for visible, hidden, start, end in overwrites:
        first_index = bisect.bisect_left(offsets, start)
        is_divisible = visible.is_divisible or hidden.is_divisible
        end_index = bisect.bisect_left(offsets, end) if is_divisible else first_index + 1
        for offset in offsets[first_index:end_index]:
            graph[_get_node(visible, offset)].add(_get_node(hidden, offset))


def _add_call_bounds(graph):
    """Each node ranks between the start and the end of its call."""
    for node in set(graph).union(*graph.values()):
        graph["end", _get_call_id(node.write)].add(node)
        graph[node].add(("start", _get_call_id(node.write)))


def _add_real_time_order(graph, history):
    """One node per return time keeps the edges linear in number."""
    writes = sorted(history.writes.values(), key=lambda write: write.ordered_by)
    end_times = [write.ordered_by for write in writes]
    for index, write in enumerate(writes):
        start, end = ("start", _get_call_id(write)), ("end", _get_call_id(write))
        graph["returned", index].update([end, ("returned", index - 1)])
        graph[end].add(start)
        graph[start].add(("returned", bisect.bisect_left(end_times, write.start) - 1))


def _add_program_order(graph, handle_writes):
    for earlier, later in itertools.pairwise(handle_writes):
        if not must_outrank(later, earlier):
            continue
        if _get_call_id(earlier) != _get_call_id(later):
            graph["start", _get_call_id(later)].add(("end", _get_call_id(earlier)))
        elif not later.is_divisible:
            graph[_get_node(later)].add(_get_node(earlier))
