"""A follower of the probe job's output, and its check. The output has each change of `accounts` and of `recent`."""
import bisect
import collections
import itertools
from typing import NamedTuple

from .clients import TIMEOUTS, Client
from .ledger import ACCOUNTS, accounts_in
from .record import OK


class Change(NamedTuple):
    """`before` and `after` are an account's count or a streak, and 0 for a missing row."""
    epoch: int
    table: str
    key: str
    before: int
    after: int
    chain: int


class Follower(Client):
    """Takes its cursor from node to node, and now and then throws a page away, as a reader does that crashes."""

    def __init__(self, run, name):
        super().__init__(run, name, has_session=False)
        self.epoch = 0
        self._place = "from=1"

    def step(self):
        query = f"{self._place}&limit={self.random.choice((7, 100, 10_000))}&wait={self.random.choice((0, 1))}"
        call = self.http.call(self.any_node(), f"/v1/outputs/changes?{query}", timeout=self.random.choice(TIMEOUTS))
        answer = call["answer"]
        if call["status"] == OK and self.chance(0.1):
            return
        if call["status"] == OK:
            changes = [[each["epoch"], *(each["record"][name] for name in Change._fields[1:])] for each in answer["records"]]
            call.update(answer={}, epoch=answer["epoch"], missed=answer["missed"], changes=changes)
            self._place, self.epoch = f"cursor={answer['cursor']}", answer["epoch"]
        self.run.record.add("follow", follower=self.name, **call)

    def reaches(self, epoch):
        self.step()
        return self.epoch >= epoch


def outputs(history):
    """Each follower gets each committed change exactly once, in the order of the epochs, and under the epoch that made it."""
    pages = collections.defaultdict(list)
    for call in history.entries["follow"]:
        if call["status"] == OK:
            pages[call["follower"]].append(call)
        elif 400 <= call["status"] <= 500:
            yield f"{call['follower']} got {call['status']}: {call['answer']}"
    for follower, own in pages.items():
        for wrong in itertools.chain(disorder(own), breaks(own), differences(history.ledger, own)):
            yield f"{follower}: {wrong}"


def changes_in(pages):
    return [Change(*change) for page in pages for change in page["changes"]]


def disorder(pages):
    least = 0
    for page in pages:
        if page["missed"]:
            yield f"missed {page['missed']}, which should be kept"
        for change in changes_in([page]):
            if change.epoch < least:
                yield f"{change} came when epoch {least} was next"
            least = max(least, change.epoch)
        least = max(least, page["epoch"] + 1)


def breaks(pages):
    """A change that is lost or doubled, an expiry too, leaves one that does not start where the last ended."""
    last = collections.Counter()
    for change in changes_in(pages):
        if change.before != last[change.table, change.key]:
            yield f"{change} follows {last[change.table, change.key]}"
        last[change.table, change.key] = change.after


def differences(ledger, pages):
    """The reads of the ledger are themselves held to the model."""
    postings = collections.defaultdict(list)
    for change in changes_in(pages):
        if change.table == "accounts":
            postings[change.key].append(change)
    for audit in ledger.audits:
        if audit["epoch"] > pages[-1]["epoch"]:
            if audit.get("final"):
                yield f"ended at epoch {pages[-1]['epoch']}, before the final read's {audit['epoch']}"
            continue
        for name, n in itertools.product(ledger.books, range(ACCOUNTS)):
            own, account = postings[f"{name}-{n}"], accounts_in(audit["books"][name])[n]
            count = bisect.bisect_right(own, audit["epoch"], key=lambda change: change.epoch)
            if (count, own[count - 1].chain if count else 0) != account[:2]:
                yield f"{count} changes of {name}-{n} up to epoch {audit['epoch']} do not lead to {account}"
