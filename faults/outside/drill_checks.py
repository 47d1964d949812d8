"""Checks of what operators and the load generator were told. Each yields a sentence for every violation in a History."""
import math
import re
from collections.abc import Iterator

from .ledger_checks import wrong_accounts, wrong_letters
from .promises import difference
from .replay import MARK

# Nodes that have moved so much of the memory drill's rows to disk need not push back on input.
ENOUGH_COLD_BYTES = 256 << 20


def names_hang(problems, key):
    return any("post_entries" in problem and f"'{key}'" in problem for problem in problems)


def asks_to_accept(problems):
    return any("accept-replay" in problem for problem in problems)


def unexplained_replays(problems: list[str], rolled: list[range]) -> Iterator[str]:
    """The problems that speak of a differing replay, by an owner or a standby, outside the table and the epochs of the dice."""
    for problem in problems:
        if asks_to_accept([problem]) or "replayed to another digest" in problem:
            found = re.search(r"table 'dice', partition \d+, epoch (\d+) ", problem)
            if not (found and any(int(found[1]) in epochs for epochs in rolled)):
                yield problem


def blames_only_dice(problems: list[str], rolled: list[range]) -> bool:
    """Whether status asks to accept replays, and each of them is of an epoch in which dice may have been rolled."""
    return asks_to_accept(problems) and not any(unexplained_replays(problems, rolled))


def is_at_memory_limit(problems):
    return any("memory" in problem and "limit" in problem for problem in problems)


def names_a_loss(problems):
    return any(re.search(r"records may be lost|partition \d+ cannot be|waiting for", problem) for problem in problems)


def drills(history):
    """Status names what is wrong, only the dice make a replay differ, and what must be refused is."""
    for drill in history.entries["drill"]:
        kind, problems = drill["kind"], drill.get("problems")
        if kind == "deploy" and drill["clash_accepted"]:
            yield "a jar with another vector length was deployed"
        if kind == "hang" and not names_hang(problems, drill["key"]):
            yield f"status did not name the stage and key {drill['key']} that hung: {problems}"
        if kind == "memory" and not is_at_memory_limit(problems) and drill["cold_bytes"] < ENOUGH_COLD_BYTES:
            yield f"input was not pushed back on after {drill['made']} rows of 256 KiB: {problems}"
    rolled = [range(*drill["rolled"]) for drill in history.entries["drill"] if drill["kind"] == "dice"]
    told = {problem for op in ("drill", "status", "halted") for entry in history.entries[op] for problem in entry.get("problems") or ()}
    for problem in unexplained_replays(sorted(told), rolled):
        yield f"a replay differed, and status does not name the table and an epoch of a dice drill: {problem}"
    for start in history.entries["foreign"]:
        if start["exit"] in (None, 0) or "another cluster" not in start["log"]:
            yield f"{start['node']} did not refuse another cluster's disk: exit {start['exit']}, log {start['log'][-300:]!r}"


def backups(history):
    """A backup's offsets are those of its rows. Other checks take its rows as a read."""
    for read in history.reads:
        for key, row in zip(read["keys"], read["rows"]) if "offsets" in read else ():
            if (offset := read["offsets"].get(key.partition(":")[2])) is not None and offset != (row[MARK] if row else 0):
                yield f"{read['session']} has offset {offset} for the stream whose mark is {key}: {row}"
    for audit in history.ledger.audits:
        for name, book in history.ledger.books.items() if "offsets" in audit else ():
            offset = offset_of(history, name, audit["offsets"])
            if book.posted_below(offset) != audit["books"][name][0]:
                yield f"{audit['session']} has offset {offset} for book {name}, and {audit['books'][name][0]} entries posted"


def restores(history):
    """A restored cluster has the backup's rows, and goes on from its offsets: it ends with each entry and dead letter once."""
    for restored in history.entries["restored"]:
        backup, = (read for read in history.reads if read["session"] == restored["backup"])
        for key, got, expected in zip(backup["keys"], restored["rows"], backup["rows"]):
            if got != expected:
                yield f"after the restore, {difference(key, got, expected)}"
        for name, book in history.ledger.books.items():
            rows = restored["books"][name]
            if wrong := wrong_accounts(book, rows) or rows[0] < len(book.live) and f"has {rows[0]} of {len(book.live)} entries":
                yield f"after the restore, book {name} {wrong}"
        yield from (f"after the restore, {wrong}" for wrong in wrong_letters(history, restored["causes"]))
    # Not every field is compared above, and only the second jar's own may be unknown to a backup's job.
    for call in history.entries["command"]:
        for name in re.findall(r"unknown (?:field|table) '(.*?)'", call["error"]) if call["words"][0] == "restore" else ():
            if name != "by_second":
                yield f"the restore left out '{name}'"


def three_lost(history):
    """Beyond the promise, a row is right or refused. If any is refused in the end, every node says what is missing."""
    surveys = history.entries["survey"]
    for survey in surveys:
        for key, got in survey["rows"].items():
            if got != (expected := history.row(key, math.inf)):
                yield f"{survey['stage']}, {difference(key, got, expected)}"
    for survey in surveys[-1:]:
        for node, status in survey["statuses"].items() if len(survey["rows"]) < len(history.start["keys"]) else ():
            if status["healthy"] or not names_a_loss(status["problems"]):
                yield f"{survey['stage']}, rows are refused, and {node} does not say what is missing: {status}"


def bench(history):
    """The load generator, which checks its own rows through the Java client, checked every answer and found none wrong or old."""
    for call in history.entries["command"]:
        if call["words"][0] == "bench" and (not call["ok"] or call["answer"]["wrong_answers"]):
            yield f"bench failed: {call['answer'].get('check')} {call['error'][-500:]}"
        elif call["words"][0] == "bench":
            yield from call["answer"]["old_reads"]["examples"]


# The digits of a stream's offset above these hold the leader epoch.
KAFKA_OFFSETS = 10 ** 13


def offset_of(history, book, offsets):
    probe, = history.entries["probe"]
    if book not in probe["fed_books"]:
        return offsets.get(book, 0)
    pattern = f"kafka:{probe['topic']}:.*:{probe['fed_books'].index(book)}"
    return next((offset % KAFKA_OFFSETS for stream, offset in offsets.items() if re.fullmatch(pattern, stream)), 0)


CHECKS = {"drills": drills, "backups": backups, "restores": restores, "three lost": three_lost, "bench": bench}
