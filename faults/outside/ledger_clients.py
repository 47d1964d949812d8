"""The callers that write and read the probe job's ledger."""
import json
import time

from . import ledger, timers
from .clients import Client, keys_body
from .record import OK

# The rarer accounts rest for longer than a row of `recent` lives.
ACCOUNT_WEIGHTS = (200, 100, 30, 10, 5, 3, 2, 1)


def draw_entry(random, offset, trap=None):
    account, = random.choices(range(ledger.ACCOUNTS), ACCOUNT_WEIGHTS)
    return ledger.Entry(account, offset, trap or ("throw" if random.random() < 0.02 else "none"), offset, time.monotonic())


def event_of(book, entry):
    return {"book": book, "account": f"{book}-{entry.account}", "line": entry.line, "trap": entry.trap}


def post(http, node, book, entries, timeout, drop_reply=False):
    lines = "\n".join(json.dumps(event_of(book, entry)) for entry in entries)
    return http.call(node, f"/v1/sources/entries/events?stream={book}&offset={entries[0].offset}", lines, timeout,
                     drop_reply=drop_reply)


class Bookkeeper(Client):
    """Sends one book over HTTP, a page at a time."""

    def __init__(self, run, book):
        super().__init__(run, f"keeper-{book}", has_session=False)
        self.book = book
        self.entries = []
        self._page = []

    def step(self):
        self.write(self.random.randint(1, 40))
        while not self.send():
            time.sleep(0.1)

    def write(self, count, trap=None):
        """Adds to the page that `send` sends."""
        entries = [draw_entry(self.random, len(self.entries) + n, trap) for n in range(count)]
        self.run.record.add("page", book=self.book, entries=entries)
        self.entries += entries
        self._page += entries

    def send(self):
        """Tries once, and returns whether all that was written is acknowledged."""
        if self._page:
            call = post(self.http, self.any_node(), self.book, self._page, self.random.choice((1.0, 2.0, 2.0)), self.chance(0.08))
            self.run.record.add("post", book=self.book, end=len(self.entries), **call)
            if call["status"] == OK:
                self._page = []
        return not self._page


class Auditor(Client):
    """Reads all books at once."""

    def __init__(self, run, name, books):
        super().__init__(run, name, has_session=False)
        self.books = books
        self.epoch = 0

    def step(self):
        self.audit(self.any_node(), 1.0)
        time.sleep(0.1)

    def audit(self, node, timeout, **notes):
        keys = [key for book in self.books for key in ledger.keys_of(book)] + timers.keys_of(self.books)
        call = self.http.call(node, "/v1/read", keys_body(keys), timeout)
        if call["status"] == OK:
            answer = call["answer"]
            row_of = dict(zip(keys, answer["rows"], strict=True)).get
            self.epoch = max(self.epoch, answer["epoch"])
            call.update(answer={}, epoch=answer["epoch"], stale=answer["stale"],
                        books=ledger.packed(self.books, row_of), rung=timers.packed(self.books, row_of))
        self.run.record.add("audit", **call, **notes)
        return call


class Timekeeper(Client):
    """Records each epoch's batch time from the status, which says when a row must expire."""

    def __init__(self, run):
        super().__init__(run, "timekeeper", has_session=False)
        self._known = set()

    def step(self):
        recent = self.http.call(self.any_node(), "/v1/status", timeout=1.0)["answer"].get("recent_epochs", ())
        if news := {(epoch["epoch"], epoch["time_millis"]) for epoch in recent} - self._known:
            self.run.record.add("times", epochs=sorted(news))
            self._known |= news
        time.sleep(0.5)
