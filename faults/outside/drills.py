"""What an operator and a bad job do to a cluster. Drills run one after another, while faults strike on a schedule of their own."""
import itertools
import json
import math
import threading
import time
import uuid
from typing import Any

from .clients import Client, row_path
from .drill_checks import ENOUGH_COLD_BYTES, asks_to_accept, blames_only_dice, is_at_memory_limit, names_hang
from .ledger import EDITIONS
from .ledger_clients import Auditor
from .record import OK

DRILLS = ("deploy", "backup", "kafka", "hang", "dice", "memory")
# Not among all, since a backup cannot go on from a topic that is gone.
TOPIC_DRILL = "topic"
# A sack makes a row of 256 KiB, so this is 2 GiB.
MOST_SACKS = 8192
SACKS_A_BATCH = 64
DICE_SECONDS = 45
# Lineage that holds dice can fail a replay until a checkpoint covers it.
DICE_AFTERMATH_COMMITS = 25


class OnCall(Client):
    """Follows the runbook if the lineage of a dice drill is replayed after that drill has ended. A checkpoint may not cover it yet."""

    def __init__(self, probe: Any) -> None:
        super().__init__(probe.recorder, "on-call", has_session=False)
        self.probe = probe
        self.rolled: list[range] = []
        self.is_on_duty = False

    def step(self) -> None:
        if self.is_on_duty:
            self.accept_dice(self.http.call(self.any_node(), "/v1/status", timeout=2.0)["answer"].get("problems", []))
        time.sleep(1)

    def accept_dice(self, problems: list[str]) -> None:
        """`accept-replay` accepts every replay that differs, so it is given only if the dice explain them all. Any other is a bug."""
        if asks_to_accept(problems):
            self.run.record.add("halted", problems=problems)
        if blames_only_dice(problems, self.rolled):
            self.probe.commands.run("accept-replay")


class Operator(Client):
    def __init__(self, probe, drills, trapper):
        super().__init__(probe.recorder, "operator", has_session=False)
        self.probe, self.drills, self.trapper = probe, drills, trapper
        self._sacks = 0
        self._on_call = OnCall(probe)
        self._ending = threading.Event()

    def start(self):
        self._thread, _ = self.run.spawn(self, self._on_call)

    def stop(self):
        """Waits until every drill has run once, and the present one has ended."""
        self._ending.set()
        self._thread.join()

    def work(self):
        for deal in itertools.count():
            for drill in self.random.sample(self.drills, len(self.drills)):
                if self._ending.wait(self.random.uniform(0.5, 4)) and deal > 0 or self.run.record.is_stuck:
                    return
                print(f"{time.monotonic():.1f} {time.strftime('%T')} drill: {drill}", flush=True)
                t0 = time.monotonic()
                self.run.record.add("drill", kind=drill, t0=t0, **getattr(self, drill)() or {})
                self.run.upset = False

    def deploy(self):
        """Changes jars three times. Before that, a jar whose vector has another length must be refused."""
        present, other = sorted(EDITIONS, key=lambda edition: edition != self.probe.edition)
        clash = self.probe.commands.run(*self.probe.deploy_words(other, N=self.run.model_size + 1))
        for edition in (other, present, other):
            self.probe.deploy(edition)
            time.sleep(self.random.uniform(0, 2))
        return {"clash_accepted": clash["ok"]}

    def backup(self):
        self.run.await_("a backup", self.probe.back_up)

    def kafka(self):
        self.run.upset = True
        self.probe.broker.kill()
        self.run.record.add("fault", kind="kill the broker", nodes=[])
        time.sleep(self.random.uniform(0, 3))
        self.probe.broker.start()
        time.sleep(10)

    def topic(self):
        """Deletes the topic once the cluster holds all of it, and makes it again. The same books go on in the new one."""
        feeder, auditor = self.probe.feeder, Auditor(self.run, "operator", self.probe.books)

        def is_read():
            books = auditor.audit(self.any_node(), 1.0).get("books")
            return books and all(books[book][0] >= feeder.live[book] for book in feeder.books)

        with feeder.held():
            if self.run.await_("the whole topic to be read", is_read):
                self.run.upset = True
                feeder.make_topic_again()
                self.run.await_("the new topic to be started", self.probe.start_new_topic)
        time.sleep(10)

    def hang(self):
        self.run.upset = True
        self.probe.deploy(self.probe.edition, traps="on")
        self.trapper.write(1, "hang")
        key = f"{self.trapper.book}-{self.trapper.entries[-1].account}"
        problems = self._problems_once(lambda problems: names_hang(problems, key), self.trapper.send)
        time.sleep(self.random.uniform(0, 4))
        self.probe.deploy(self.probe.edition)
        self.run.await_("the entry that hung, after a mended jar", self.trapper.send)
        return {"key": key, "problems": problems}

    def dice(self):
        """Runs code that is not deterministic until a fault makes a node replay it, and then follows the runbook."""
        def roll():
            if self.trapper.send():
                self.trapper.write(40, "dice")

        self.run.upset = True
        first = self._epoch()
        self.probe.deploy(self.probe.edition, traps="on")
        problems = self._problems_once(asks_to_accept, roll, DICE_SECONDS)
        self.probe.deploy(self.probe.edition)
        rolled = range(first, self._epoch() + 1)
        self._on_call.is_on_duty = False
        self._on_call.rolled.append(rolled)
        commits = 0

        def is_calm():
            nonlocal commits
            if asks_to_accept(asked := self._problems()):
                self._on_call.accept_dice(asked)
                commits = 0
            elif self.trapper.send():
                self.trapper.write(1)
                commits += 1
            return commits > DICE_AFTERMATH_COMMITS and self.trapper.send()

        self.run.await_("status to stop asking for accept-replay, and input to commit", is_calm)
        self._on_call.is_on_duty = True
        return {"problems": problems, "rolled": [rolled.start, rolled.stop]}

    def memory(self):
        """Makes rows until input is pushed back on, or many are on disk. Then reads and deletes them, and the batch that was held must commit."""
        self.run.upset = True
        first, cold_bytes = self._sacks, 0

        def is_far_enough(problems: list[str]) -> bool:
            nonlocal cold_bytes
            nodes = self.http.call(self.any_node(), "/v1/status", timeout=2.0)["answer"].get("nodes", [])
            cold_bytes = sum(((node.get("load") or {}).get("spill") or {}).get("bytes", 0) for node in nodes)
            return is_at_memory_limit(problems) or cold_bytes >= ENOUGH_COLD_BYTES

        problems = self._problems_once(is_far_enough, lambda: self._sacks - first < MOST_SACKS and self._send_sacks())
        made = self._sacks
        self._send_sacks()
        self.run.await_("a read at the memory limit", lambda: "epoch" in self._read(f"ballast:{self.run.prefix}{first}")["answer"])
        self._delete_sacks(first, made)
        self.run.await_("input, after deletes have freed memory", self._send_sacks)
        self._delete_sacks(made, self._sacks)
        return {"problems": problems, "made": made - first, "cold_bytes": cold_bytes}

    def _send_sacks(self):
        names = (json.dumps({"name": f"{self.run.prefix}{self._sacks + n}"}) for n in range(SACKS_A_BATCH))
        path = f"/v1/sources/sacks/events?stream={self.run.prefix}&offset={self._sacks}"
        sent = self.http.call(self.any_node(), path, "\n".join(names), 2.0)["status"] == OK
        self._sacks += SACKS_A_BATCH if sent else 0
        return sent

    def _delete_sacks(self, first, end):
        node = self.any_node()

        def delete(key: str, once: str) -> bool:
            nonlocal node
            deleted = self.http.call(node, row_path(key), '{"delete": true}', 2.0, {"Idempotency-Key": once})["status"] == OK
            node = node if deleted else self.any_node()
            return deleted

        for n in range(first, end):
            key, once = f"ballast:{self.run.prefix}{n}", str(uuid.uuid4())
            if not self.run.await_("a delete at the memory limit", lambda: delete(key, once)):
                return

    def _read(self, key: str) -> dict[str, Any]:
        return self.http.call(self.any_node(), row_path(key), timeout=2.0)

    def _epoch(self) -> int:
        """The newest that the controller has committed."""
        status: dict[str, Any] = {}

        def ask() -> bool:
            nonlocal status
            status = self.http.call(self.any_node(), "/v1/status", timeout=2.0)["answer"]
            return bool(status.get("controller"))

        return status["epoch"] if self.run.await_("a status with a controller", ask) else 0

    def _problems(self):
        return self.http.call(self.any_node(), "/v1/status", timeout=2.0)["answer"].get("problems", [])

    def _problems_once(self, wanted, provoke, seconds=math.inf):
        """Provokes the cluster until its status has the wanted problem. Returns the last problems seen."""
        t0 = time.monotonic()
        while not wanted(problems := self._problems()) and self.run.time_left(t0) and time.monotonic() < t0 + seconds:
            provoke()
            time.sleep(0.05)
        return problems
