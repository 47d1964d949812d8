"""Checks of the probe job's ledger. Each yields a sentence for every violation in a History."""
import collections
import itertools
import math
import re

from .ledger import LIFETIME_MILLIS, TOPIC_OFFSETS, accounts_in


def books(history):
    """P1 to P3 for entries, from HTTP and from Kafka: every read holds the first so many of each book, once and in order."""
    ledger = history.ledger
    for audit in ledger.audits:
        for name, book in ledger.books.items():
            if wrong := wrong_accounts(book, audit["books"][name]):
                yield f"{describe(audit)}: book {name} {wrong}"
    for before, after in itertools.pairwise(ledger.audits):
        if before["epoch"] == after["epoch"] and before["books"] != after["books"]:
            yield f"{describe(after)} disagrees with the {describe(before)}"
        for name in ledger.books:
            if after["books"][name][0] < before["books"][name][0]:
                yield f"{describe(after)} has less of book {name} than the {describe(before)}"
    for post in history.entries["post"]:
        if 400 <= post["status"] <= 500:
            yield f"a true page of book {post['book']} got {post['status']}: {post['answer']}"
    if ledger.books and not any(audit.get("final") and not audit["stale"] for audit in ledger.audits):
        yield "the record lacks a final read of the ledger"


def fresh_books(history):
    """P6, and P1 at the end: a read that is not marked stale holds what was acknowledged, or in Kafka, two intervals before."""
    for audit in history.ledger.audits:
        for name, book in history.ledger.books.items():
            needed = book.acknowledged.before(audit["t0"] - 2 * history.start["interval"])
            if not audit["stale"] and audit["books"][name][0] < needed:
                yield f"{describe(audit)} is not marked stale, and has {audit['books'][name][0]} of {needed} entries of book {name}"


def dead_letters(history):
    """R5: each entry that threw or was malformed is one dead letter, and there is no other."""
    for letters in history.entries["letters"]:
        yield from wrong_letters(history, letters["causes"])


def deploys(history):
    """Each entry was posted by a jar that was deployed at the time, each epoch ran one jar, and a rollback keeps a field."""
    ledger = history.ledger
    for name in ledger.books:
        bounds = ledger.by_second(name)
        for audit in ledger.audits:
            for n, account in enumerate(accounts_in(audit["books"][name])):
                least, most = bounds[n][min(account.count, len(bounds[n]) - 1)]
                if not least <= account.by_second <= most:
                    yield f"{describe(audit)}: the second jar posted {account.by_second} to {name}-{n}, not {least} to {most}"
    for before, after in itertools.pairwise(ledger.audits):
        posted = sum(new.count - old.count for _, old, new in changes(before, after))
        by_second = sum(new.by_second - old.by_second for _, old, new in changes(before, after))
        if after["epoch"] == before["epoch"] + 1 and by_second not in (0, posted):
            yield f"epoch {after['epoch']} ran both jars: the second posted {by_second} of {posted}"


def expiry(history):
    """A row of `recent` is there from a write until its lifetime has passed in batch time, and a fold finds it just as long."""
    for audit in history.ledger.audits:
        now = history.ledger.batch_times.get(audit["epoch"])
        for name, rows in audit["books"].items():
            for n, (account, streak) in enumerate(zip(accounts_in(rows), rows[2])):
                allowed = {account.streak, None} if now is None else {account.streak if now - account.time < LIFETIME_MILLIS else None}
                if streak not in allowed:
                    yield f"{describe(audit)}, at batch time {now}: recent:{name}-{n} is {streak} beside {account}"


def replays(history):
    """R15: a row changes only by a new entry. What the dice wrote may change too, but only by an operator's accept-replay."""
    accepts = [call for call in history.entries["command"] if call["words"][0] == "accept-replay"]
    for before, after in itertools.pairwise(history.ledger.audits):
        for (name, n), old, new in changes(before, after):
            if old.count == new.count and old != new:
                book = history.ledger.books[name]
                rolled = max((book.live[place].sent for place in book.places[n][:old.count] if book.live[place].trap == "dice"),
                             default=math.inf)
                accepted = any(rolled < call["t1"] and call["t0"] < after["t1"] for call in accepts)
                if not (accepted and old._replace(luck=new.luck) == new):
                    yield f"{describe(after)}: {name}-{n} went from {old} to {new} without an entry"


def wrong_accounts(book, rows):
    if rows[0] > len(book.live):
        return f"has {rows[0]} entries posted, of {len(book.live)} written"
    got, expected = [account[:2] for account in accounts_in(rows)], book.accounts_at(rows[0])
    return got != expected and f"has counts and chains {got} after {rows[0]} entries, not {expected}"


def wrong_letters(history, causes):
    probe, = history.entries["probe"]
    expected = collections.Counter((name, entry.line) if entry.trap == "throw"
                                   else (probe["fed_books"].index(name), entry.offset % TOPIC_OFFSETS)
                                   for name, book in history.ledger.books.items() for entry in book.entries if entry.is_dead)
    got = collections.Counter()
    for cause in causes:
        if (thrown := re.search(r"trap (\S+) (\d+);", cause)) and thrown[1] in probe["books"]:
            got[thrown[1], int(thrown[2])] += 1
        elif probe["topic"] in cause:
            got[tuple(int(re.search(rf"{word} (\d+)", cause)[1]) for word in ("partition", "offset"))] += 1
        elif not thrown and "offset" not in cause:  # The others are those of earlier runs on this cluster.
            got[cause] += 1
    for letter in (expected - got) + (got - expected):
        yield f"{letter} has {got[letter]} dead letters, not {expected[letter]}"


def changes(before, after):
    for name, rows in after["books"].items():
        for n, (old, new) in enumerate(zip(accounts_in(before["books"][name]), accounts_in(rows))):
            yield (name, n), old, new


def describe(audit):
    return f"read of epoch {audit['epoch']} through {audit['node']} at {audit['t0']:.3f}"


CHECKS = {"books": books, "fresh books": fresh_books, "dead letters": dead_letters, "deploys": deploys, "expiry": expiry,
          "replays": replays}
