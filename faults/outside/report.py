"""Prints what a record covers, and the verdict on each promise."""
import collections
import itertools

from .history import History
from .promises import CHECKS, tries_while_cut_off

SHOWN = 5


def report(entries):
    """Returns whether every check passed."""
    history = History(entries)
    faults = collections.Counter(fault["kind"] for fault in history.entries["fault"])
    print(f"faults: {faults.total()} {dict(sorted(faults.items()))}")
    print(f"acknowledged: {sum(len(batch.content['events']) for batch in history.batches)} events, "
          f"{len(history.updates)} updates; {sum(len(w.tries) > 1 for w in history.updates + history.batches)} writes resent, "
          f"{len(history.refused)} refused and given up")
    print(f"reads: {len(history.reads)} of {sum(len(read['keys']) for read in history.reads)} rows, "
          f"{sum(read['stale'] for read in history.reads)} marked stale")
    cut_off = collections.Counter(call["status"] for _, call in tries_while_cut_off(history))
    print(f"writes through cut-off nodes, by status (0 not sent, 1 no answer): {dict(sorted(cut_off.items()))}")
    commits = sorted(batch.acked for batch in history.batches)
    lapses = sorted(((after - before, before) for before, after in itertools.pairwise(commits)), reverse=True)
    print("longest times without a commit:", ", ".join(f"{length:.1f} s from {start:.0f}" for length, start in lapses[:SHOWN]))
    passed = True
    for name, check in CHECKS.items():
        violations = list(check(history))
        print(f"{name}: " + (f"{len(violations)} VIOLATIONS" if violations else "held"))
        for violation in violations[:SHOWN]:
            print("   ", violation)
        passed &= not violations
    return passed
