"""Prints what a record covers, and the verdict on each promise."""
import collections
import itertools

from . import drill_checks, fresh_again, idle, ledger_checks, outputs, overlaps, pool, promises, races, standbys, timers
from .history import History
from .ledger import accounts_in
from .record import OK

FEATURE_CHECKS = {"standbys": standbys.standbys, "conditions": races.conditions, "pools": pool.pools, "accounts": idle.accounts,
                  "overlaps": overlaps.overlaps, "fresh again": fresh_again.fresh_again}
CHECKS = promises.CHECKS | FEATURE_CHECKS | ledger_checks.CHECKS | {"timers": timers.timers, "outputs": outputs.outputs} | drill_checks.CHECKS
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
    if ages := promises.ages_of_old_reads(history):
        print(f"unmarked reads that lack an event sent over two intervals before: {len(ages)}, by up to {max(ages) * 1000:.0f} ms")
    cut_off = collections.Counter(call["status"] for _, call in promises.tries_while_cut_off(history))
    print(f"writes through cut-off nodes, by status (0 not sent, 1 no answer): {dict(sorted(cut_off.items()))}")
    commits = sorted(batch.acked for batch in history.batches)
    lapses = sorted(((after - before, before) for before, after in itertools.pairwise(commits)), reverse=True)
    print("longest times without a commit:", ", ".join(f"{length:.1f} s from {start:.0f}" for length, start in lapses[:SHOWN]))
    seen = coverage(history)
    planned = {name for plan in history.entries["plan"] for name in plan["checks"]}
    passed = True
    for name, check in CHECKS.items():
        violations = list(check(history))
        is_tried = any(seen.get(name, {"": 1}).values())
        if name in planned and not is_tried:
            violations.append("the run was meant to make this check, and gave it nothing to judge")
        verdict = f"{len(violations)} VIOLATIONS" if violations else "held" if is_tried else "not tried"
        print(f"{name}: {verdict}", *(f"[{count} {what}]" for what, count in seen.get(name, {}).items() if verdict != "not tried"))
        for violation in violations[:SHOWN]:
            print("   ", violation)
        passed &= not violations
    return passed


def coverage(history):
    """How much each check had to judge, so that one with nothing to judge does not say that it held."""
    entries, ledger = history.entries, history.ledger
    fed = {name for probe in entries["probe"] for name in probe["fed_books"]}
    drills = collections.Counter(drill["kind"] for drill in entries["drill"])
    commands = collections.Counter((call["words"][0], call["ok"]) for call in entries["command"])
    benches = [call["answer"] for call in entries["command"] if call["words"][0] == "bench"]
    return {
        "P2": {"updates acknowledged": len(history.updates),
               "tries by the Redis protocol": sum("connected" in call for call in entries["update"])},
        "P3": {"reads": len(history.judged_reads), "of hot rows": sum("hot" in read for read in history.judged_reads)},
        "P6": {"reads not marked stale": sum(not read["stale"] for read in history.reads)},
        "P7": {"tries": sum(1 for _ in promises.tries_while_cut_off(history))},
        "standbys": {"reads of every row with a node stopped": sum("without" in read for read in entries["read"]),
                     "before it was fenced": len(entries["standby"])},
        "conditions": {"races": len({(call["key"], call["round"]) for call in entries["claim"]}), "tries": len(entries["claim"])},
        "pools": {"reads not marked stale": sum("pool" in read and not read["stale"] for read in history.reads)},
        "accounts": {"reads by idle Java clients": sum("idle" in read for read in history.reads)},
        "overlaps": {"posts of other events answered": sum(call["status"] in (OK, 409) or overlaps.is_uncompared(call) for call in entries["impostor"]),
                     "true resends not compared": sum(map(overlaps.is_uncompared, entries["send"]))},
        "fresh again": {"reads marked stale": sum(read["stale"] for read in history.reads)},
        "books": {"reads": len(ledger.audits),
                  "entries by HTTP": sum(len(book.entries) for name, book in ledger.books.items() if name not in fed),
                  "from Kafka": sum(len(ledger.books[name].entries) for name in fed)},
        "fresh books": {"reads not marked stale": sum(not audit["stale"] for audit in ledger.audits)},
        "outputs": {"changes followed": sum(len(call.get("changes", ())) for call in entries["follow"]),
                    "pages that failed": sum("changes" not in call for call in entries["follow"])},
        "dead letters": {"letters": sum(len(letters["causes"]) for letters in entries["letters"])},
        "deploys": {"changes of jar": sum(a["edition"] != b["edition"] for a, b in itertools.pairwise(entries["deploy"]))},
        "expiry": {"reads of an expired row at a known batch time": sum(
            account.count > 0 and streak is None for audit in ledger.audits if audit["epoch"] in ledger.batch_times
            for rows in audit["books"].values() for account, streak in zip(accounts_in(rows), rows[2]))},
        "timers": {"rung": max((sum(count for count, _ in audit.get("rung", {}).values()) for audit in ledger.audits), default=0),
                   "reads at a known batch time": sum("rung" in audit and audit["epoch"] in ledger.batch_times for audit in ledger.audits)},
        "replays": {"accept-replay": commands["accept-replay", True]},
        "drills": {**drills, "foreign disks": len(entries["foreign"]), "retired": commands["retire", True]},
        "backups": {"taken": commands["backup", True], "failed and run again": commands["backup", False]},
        "restores": {"checked": len(entries["restored"]), "failed and run again": commands["restore", False]},
        "three lost": {f"of {len(history.start['keys'])} rows served {survey['stage']}": str(len(survey["rows"]))
                       for survey in entries["survey"]},
        "bench": {rate: round(answer.get(rate, 0)) for answer in benches for rate in ("events_per_s", "reads_per_s", "updates_per_s")},
    }
