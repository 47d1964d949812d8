"""Restores the probe's latest backup into an empty cluster, and records how that cluster ends."""
import itertools
import json
import time

from . import ledger, model, timers
from .clients import keys_body
from .connections import Http
from .ledger_clients import post
from .record import OK

ENTRIES_A_REQUEST = 20_000


class Restore:
    def __init__(self, probe, access, commands):
        self.probe, self.recorder, self.commands = probe, probe.recorder, commands
        self._http = Http(access)
        self._nodes = itertools.cycle(access.nodes)
        self._backup = None
        self.recorder.record.plan("restores")

    def load(self):
        """Runs the command again whenever a fault interrupts it."""
        backup = self.probe.backup
        if self.recorder.await_("a restore", lambda: self.commands.run("restore", backup)["ok"]):
            self._backup = backup

    def finish(self):
        """Call this once the first cluster's callers have stopped. Every book is sent again from its start, and Kafka goes on."""
        if not self._backup:
            self.recorder.record.stuck("no backup was restored")
            return
        # A backup from the middle of a drill has the job that hangs on purpose, on entries that are among those sent again.
        if {"name": "traps", "value": "on"} in json.loads((self._backup / "backup.json").read_text())["parameters"]:
            self.recorder.await_("the traps to be turned off", lambda: self.commands.run("job", "deploy", "--param=traps=off")["ok"])
        for keeper in self.probe.keepers:
            for start in range(0, len(keeper.entries), ENTRIES_A_REQUEST):
                entries = keeper.entries[start:start + ENTRIES_A_REQUEST]
                self.recorder.await_("a resend to the restored cluster",
                                     lambda: post(self._http, next(self._nodes), keeper.book, entries, 12.0)["status"] == OK)
        time.sleep(2)
        self.recorder.await_("a fresh read of the restored cluster, with all its timers rung", self._read)

    def _read(self):
        books = self.probe.books
        keys = self.recorder.keys + [key for book in books for key in ledger.keys_of(book)] + timers.keys_of(books)
        answer = self._http.call(next(self._nodes), "/v1/read", keys_body(keys))["answer"]
        if answer.get("stale", True):
            return False
        rows = dict(zip(keys, answer["rows"], strict=True))
        rung = timers.packed(books, rows.get)
        # The last entries' timers may still be pending. One that was lost keeps this from ever being done, which fails the run.
        if any(rung[name][0] < book[0] for name, book in ledger.packed(books, rows.get).items()):
            return False
        self.recorder.record.add("restored", backup=self._backup.name, rows=[model.packed(key, rows[key]) for key in self.recorder.keys],
                                 books=ledger.packed(books, rows.get), rung=rung, causes=self.probe.dead_letters(self.commands) or [])
        return True
