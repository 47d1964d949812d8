"""The check that the stale mark does not outlast its cause."""
import bisect
import itertools
from collections.abc import Iterator
from typing import Any

from .history import History

# The longest that the manual lets a cause outlast its sign is the five seconds of a silent producer. A broker takes longer to start.
FRESH_WITHIN = 30


def fresh_again(history: History) -> Iterator[str]:
    """Once input commits on time again, whatever the fault was, every node soon gives reads that are not marked stale."""
    troubles = sorted(call["t1"] for call in history.entries["send"] if is_troubled(history, call))
    for node in {read["node"] for read in history.reads}:
        reads = sorted((read for read in history.reads if read["node"] == node and read["epoch"] is not None), key=lambda read: read["t0"])
        for is_stale, run in itertools.groupby(reads, lambda read: read["stale"]):
            first, *rest = run
            if not is_stale or not rest or "offsets" in first:
                continue
            start, end = first["t0"], rest[-1]["t0"]
            times = [start, *troubles[bisect.bisect(troubles, start):bisect.bisect(troubles, end)], end]
            asked = [read["t0"] for read in (first, *rest)]
            for before, after in itertools.pairwise(times):
                if after - before > FRESH_WITHIN and has_commits_throughout(history, before, after) and has_reads_throughout(asked, before, after):
                    yield f"reads through {node} were marked stale for {after - before:.0f} s from {before:.0f}, though all input committed on time"


def is_troubled(history: History, send: dict[str, Any]) -> bool:
    return send["status"] in (503, 504) or send["t1"] - send["t0"] > 3 * history.start["interval"]


def has_commits_throughout(history: History, start: float, end: float) -> bool:
    return all(history.committed.before(t + 5) > history.committed.before(t) for t in range(round(start), round(end) - 5))


def has_reads_throughout(times: list[float], start: float, end: float) -> bool:
    """A node whose last read before an outage and first one after it were stale has shown nothing in between."""
    return any(all(bisect.bisect(times, t + 5) > bisect.bisect(times, t) for t in range(first, first + FRESH_WITHIN - 5))
               for first in range(round(start), round(end) - FRESH_WITHIN + 1))
