"""Puts the probe job on a cluster that a Recorder loads, with the ledger's callers and an operator who runs drills."""
import gzip
import json
import math
import re
import subprocess
import time
from pathlib import Path

from . import ledger, model, timers
from .commands import BUILT
from .drills import Operator
from .kafka import Broker, Feeder
from .ledger_clients import Auditor, Bookkeeper, Timekeeper
from .outputs import Follower
from .record import OK


def rows_in(file: Path, batch_millis: float = -math.inf) -> dict[str, dict]:
    """A backup also holds rows whose expiry is yet to be reported. Those are gone by its batch time."""
    with gzip.open(file, "rt") as lines:
        return {line["key"]: line["row"] for line in map(json.loads, lines) if line.get("expires_ms", math.inf) > batch_millis}


class Probe:
    def __init__(self, recorder, commands, folder, drills, kafka_address):
        """`folder` takes backups and the broker's files."""
        self.recorder, self.commands, self.folder = recorder, commands, folder
        self.topic = f"{recorder.prefix}feed"
        self.keepers = [Bookkeeper(recorder, f"{recorder.prefix}b{n}") for n in range(3)]
        self.fed_books = [f"{recorder.prefix}k{n}" for n in range(3 if "kafka" in drills else 0)]
        self.books = [keeper.book for keeper in self.keepers] + self.fed_books
        self.followers = [Follower(recorder, f"follower{n}") for n in range(2)]
        self.operator = Operator(self, drills, trapper=self.keepers[0])
        self._kafka_address = kafka_address
        self.edition = self.broker = self.feeder = self.backup = None

    def start(self):
        """Call this after the recorder's `start`, and before the first fault."""
        self.folder.mkdir(parents=True)
        self.recorder.record.add("probe", books=self.books, topic=self.topic, fed_books=self.fed_books)
        if self.fed_books:
            self.broker = Broker(self._kafka_address, self.folder / "kafka")
            self.feeder = Feeder(self.recorder, self.broker, self.topic, self.fed_books)
        if not self.deploy("first"):
            raise SystemExit("the probe job could not be deployed; the record has the cause")
        auditors = [Auditor(self.recorder, f"auditor{n}", self.books) for n in range(2)]
        self.recorder.spawn(*self.keepers[1:], *auditors, *self.followers, Timekeeper(self.recorder), *filter(None, [self.feeder]))

    def finish(self):
        """Call this after the recorder's `finish`."""
        auditor = Auditor(self.recorder, "auditor", self.books)
        for node in self.recorder.access.nodes:
            if not self.recorder.await_(f"a fresh read of the ledger through {node}",
                                        lambda: not auditor.audit(node, 7.0, final=True).get("stale", True)):
                return
        for follower in self.followers:
            self.recorder.await_(f"{follower.name} to reach epoch {auditor.epoch}", lambda: follower.reaches(auditor.epoch))
        if (causes := self.dead_letters(self.commands)) is not None:
            self.recorder.record.add("letters", causes=causes)

    def close(self):
        for process in filter(None, (self.feeder, self.broker)):
            process.kill()

    def deploy(self, edition, traps="off"):
        """Tries until the deploy is acknowledged."""
        t0 = time.monotonic()
        words = self.deploy_words(edition, traps=traps)
        done = self.recorder.await_(f"a deploy of the {edition} jar", lambda: self.commands.run(*words)["ok"])
        self.recorder.record.add("deploy", edition=edition, t0=t0, t1=time.monotonic())
        self.edition = edition
        return done

    def start_new_topic(self):
        """Whether status asked for a start, and it was deployed."""
        problems = " ".join(self.commands.run("status")["answer"].get("problems", []))
        asked = re.search(r"start=WHERE@([\w.-]+),", problems)
        return asked and self.commands.run("job", "deploy", f"--param=kafka.feed.start=earliest@{asked[1]}")["ok"]

    def deploy_words(self, edition, **changes):
        parameters = {"N": self.recorder.model_size, **changes}
        if self.broker:
            parameters |= {"kafka.feed.topic": self.topic, "kafka.feed.bootstrap.servers": self.broker.address,
                           "kafka.feed.enable.metrics.push": "false"}
        return ["job", "deploy", BUILT / f"{edition}.jar", *(f"--param={name}={value}" for name, value in parameters.items())]

    def back_up(self):
        """Tries once. Records a backup as reads at its epoch, by a session that must see all that was acknowledged before."""
        folder = self.folder / f"backup-{time.monotonic_ns()}"
        call = self.commands.run("backup", folder)
        if not call["ok"]:
            return False
        lines, folder = folder.with_suffix(".lines"), folder / call["answer"]["backup"]
        subprocess.run([self.commands.tidetable, "extract", folder, lines], check=True, stdout=subprocess.DEVNULL)
        manifest = json.loads((folder / "backup.json").read_text())
        rows = {f"{table['name']}:{key}": row for table in manifest["tables"]
                for key, row in rows_in(lines / f"{table['name']}.jsonl.gz", manifest["clock"]["batch_millis"]).items()}
        read = {"session": folder.name, "node": "backup", "t0": call["t0"], "t1": call["t1"], "connected": call["t0"],
                "status": OK, "answer": {}, "epoch": manifest["epoch"], "stale": True,
                "offsets": {stream["stream"]: stream["next_offset"] for stream in manifest["streams"]}}
        keys = self.recorder.keys
        self.recorder.record.add("read", keys=keys, rows=[model.packed(key, rows.get(key)) for key in keys], **read)
        self.recorder.record.add("audit", books=ledger.packed(self.books, rows.get), rung=timers.packed(self.books, rows.get), **read)
        self.backup = folder
        return True

    def dead_letters(self, commands):
        file = self.folder / "dead-letters.jsonl.gz"
        done = self.recorder.await_("an export of the dead letters", lambda: commands.run("export", "dead_letters", "-o", file)["ok"])
        return [row["cause"] for row in rows_in(file).values()] if done else None
