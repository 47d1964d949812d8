"""The probe job's ledger: its keys and rows as the record holds them, and a model of it.

A book is one stream, from HTTP or from a Kafka partition, with accounts of its own. So the book's `posted` in any read says what
each of its accounts must hold there, and no entry's epoch need be known.
"""
import bisect
import collections
import itertools
import math
from typing import NamedTuple

from .high_water import HighWater
from .record import OK

ACCOUNTS = 8
LIFETIME_MILLIS = 2250
# Offsets in the record go on by this much each time that the topic is made again.
TOPIC_OFFSETS = 1 << 32
EDITIONS = ("first", "second")


class Account(NamedTuple):
    count: int = 0
    chain: int = 0
    by_second: int = 0
    time: int = 0
    streak: int = 0
    luck: int = 0


class Entry(NamedTuple):
    """`offset` is its place in its stream. A `trap` of "malformed" stands for a Kafka record that is not JSON."""
    account: int
    line: int
    trap: str
    offset: int
    sent: float

    @property
    def is_dead(self):
        return self.trap in ("throw", "malformed")


def keys_of(book):
    return [f"books:{book}", *(f"{table}:{book}-{n}" for table in ("accounts", "recent", "dice") for n in range(ACCOUNTS))]


def packed(books, row_of):
    """Each book as [posted, accounts, the streaks in `recent`], with None for a missing row."""
    def pack(total, *rows):
        accounts = [row and row | (dice or {}) for row, dice in zip(rows[:ACCOUNTS], rows[2 * ACCOUNTS:], strict=True)]
        return [total["posted"] if total else 0,
                [row and [row.get(name, 0) for name in Account._fields] for row in accounts],
                [row and row["streak"] for row in rows[ACCOUNTS:2 * ACCOUNTS]]]

    return {book: pack(*map(row_of, keys_of(book))) for book in books}


def accounts_in(rows):
    return [Account(*row or ()) for row in rows[1]]


class Book:
    def __init__(self, entries, posts):
        self.entries = entries
        self.live = [entry for entry in entries if not entry.is_dead]
        self._offsets = [entry.offset for entry in self.live]
        self.places = [[n for n, entry in enumerate(self.live) if entry.account == account] for account in range(ACCOUNTS)]
        self._chains = [list(itertools.accumulate((self.live[n].line for n in places),
                                                  lambda chain, line: (chain * 31 + line) % 1_000_000_007, initial=0))
                        for places in self.places]
        self.acknowledged = HighWater((post["t1"], self.posted_below(post["end"])) for post in posts if post["status"] == OK)

    def posted_below(self, offset):
        return bisect.bisect_left(self._offsets, offset)

    def accounts_at(self, posted):
        """Each account's count and chain."""
        counts = [bisect.bisect_left(places, posted) for places in self.places]
        return [(count, chains[count]) for count, chains in zip(counts, self._chains)]


class Ledger:
    def __init__(self, entries):
        """`entries` are a record's, by their `op`."""
        pages, posts = collections.defaultdict(list), collections.defaultdict(list)
        for page in entries["page"]:
            pages[page["book"]] += (Entry(*entry) for entry in page["entries"])
        for post in entries["post"]:
            posts[post["book"]].append(post)
        self.books = {name: Book(pages[name], posts[name]) for probe in entries["probe"] for name in probe["books"]}
        self.audits = sorted((audit for audit in entries["audit"] if audit["status"] == OK), key=lambda audit: audit["epoch"])
        self.batch_times = {epoch: time for entry in entries["times"] for epoch, time in entry["epochs"]}
        self._deploys = entries["deploy"]

    def by_second(self, name):
        """For each account, and each count of its entries: the least and the most of them that the second jar can have posted."""
        book = self.books[name]
        shown = [math.inf] * (len(book.live) + 1)
        for audit in self.audits:
            last = min(audit["books"][name][0], len(book.live))
            shown[last] = min(shown[last], audit["t1"])
        shown = list(itertools.accumulate(reversed(shown), min))[::-1]
        editions = [self._editions_between(entry.sent, shown[n + 1]) for n, entry in enumerate(book.live)]
        return [list(zip(itertools.accumulate((editions[n] == {"second"} for n in places), initial=0),
                         itertools.accumulate(("second" in editions[n] for n in places), initial=0)))
                for places in book.places]

    def _editions_between(self, t0, t1):
        """A jar may run from the start of its deploy until the end of the next."""
        ends = [deploy["t1"] for deploy in self._deploys[1:]] + [math.inf]
        return {deploy["edition"] for deploy, end in zip(self._deploys, ends) if deploy["t0"] < t1 and t0 < end}
