"""Java clients that sleep through faults, and so wake with an old map. Every other caller keeps its node's map fresh."""
import json
import subprocess
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from . import model
from .clients import Updater
from .commands import BUILT, java
from .history import History
from .promises import describe, is_behind
from .record import OK

if TYPE_CHECKING:
    from .recorder import Recorder

CLIENTS = 16
SECONDS_BETWEEN_WAKINGS = 0.5


class Sleepers(Updater):
    """Wakes one client at a time. It sends an update itself, or reads a row that its account has just updated through HTTP."""

    def __init__(self, run: "Recorder", name: str) -> None:
        super().__init__(run, name, run.access.nodes[0])
        access = run.access
        command = java(f"{BUILT}/tidetable/lib/*:{BUILT}/idle", "IdleClients", str(CLIENTS), ",".join(access.nodes), *filter(None, [access.ca]))
        self._process = subprocess.Popen(command, text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._ask(access.credentials or "")
        self._awake = 0

    def step(self) -> None:
        self.home, self._awake = self.any_node(), self.random.randrange(CLIENTS)
        super().step()
        time.sleep(SECONDS_BETWEEN_WAKINGS)

    def finish(self) -> None:
        super().finish()
        self._process.communicate()

    def _next_key(self) -> str:
        return f"viewers:{self.random.choice(self.run.viewers)}"

    def _try(self, update: dict[str, Any], node: str, drop_reply: bool = False) -> int:
        if self.chance(0.75):
            status = super()._try(update, node, drop_reply)
        else:
            call = self._call("update", update["key"].partition(":")[2], update["id"], json.dumps(update["edits"]))
            self.run.record.add("update", **update, **call)
            status = call["status"]
        if status == OK:
            self._read([update["key"]] if self.chance(0.7) else list({update["key"], self._next_key(), self._next_key()}))
        return status

    def _read(self, keys: list[str]) -> None:
        call = self._call("read", *(key.partition(":")[2] for key in keys))
        if call["status"] == OK:
            answer = call["answer"]
            call.update(answer={}, epoch=answer["epoch"], stale=answer["stale"],
                        rows=[model.packed(key, row) for key, row in zip(keys, answer["rows"], strict=True)])
        self.run.record.add("read", keys=keys, idle=True, **call)

    def _call(self, *words: str) -> dict[str, Any]:
        t0 = time.monotonic()
        reply = json.loads(self._ask(" ".join((str(self._awake), *words))))
        return {"session": f"{self.name}-{self._awake}", "node": "an idle Java client", "t0": t0, "t1": time.monotonic(), **reply}

    def _ask(self, line: str) -> str:
        print(line, file=self._process.stdin)
        if not (answer := self._process.stdout.readline()):
            raise ChildProcessError("the idle Java clients have exited")
        return answer


def follows_account(read: dict[str, Any]) -> bool:
    return "idle" in read or "connected" in read


def accounts(history: History) -> Iterator[str]:
    """All callers share one account. So a Redis or idle client's read, stale or not, shows every acknowledged update of its rows."""
    for read in filter(follows_account, history.reads):
        needed = max(history.stamped_by_key[key].before(read["t0"]) for key in read["keys"])
        if is_behind(history, read, needed):
            yield f"{describe(read)} is behind epoch {needed}, which holds an update by its account"
