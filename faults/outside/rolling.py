"""Upgrades a loaded cluster from the last release to this checkout and back, under the outside checker."""
import argparse
import concurrent.futures
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from . import local, record
from .commands import TIDETABLE, Commands
from .connections import Access, Http
from .load import Load
from .report import report

NODES = 5
STOP_LIMIT = 60


def digests(folder: Path) -> dict[Path, tuple[int, str]]:
    return {file: (file.stat().st_mtime_ns, hashlib.sha256(file.read_bytes()).hexdigest() if file.is_file() else "")
            for file in folder.rglob("*")}


class RollingUpgrade:
    """The operator. The load's own commands are all of the earlier release."""

    def __init__(self, nodes: list[local.Node], load: Load, earlier: Commands, later: Commands) -> None:
        self.nodes, self.recorder, self.earlier, self.later = nodes, load.recorder, earlier, later
        self.first_release = earlier.run("upgrade", "status")["answer"]["active"]

    def run(self) -> None:
        pair = [self._controller(), next(node for node in self.nodes if node is not self._controller())]
        self._roll(pair, self.later)
        self._expect_releases(upgraded=pair)
        refusal = self.later.run("upgrade", "finalize")
        self._expect("a mixed cluster refuses to finalize", not refusal["ok"] and "earlier release" in refusal["error"])
        self._crash([pair[1], next(node for node in self.nodes if node not in pair)])
        self._crash([self._controller()])

        self._roll(pair[:1], self.earlier)
        self._crash(pair[1:], self.earlier)
        self._expect_releases(upgraded=[])

        self._roll(self.nodes, self.later)
        self._expect_releases(upgraded=self.nodes)
        self._finalize_while_the_controller_dies()
        self._try_to_go_back(self.nodes[0])
        # The loads replay lineage of both formats.
        self._crash(self.nodes)

    def _roll(self, nodes: list[local.Node], build: Commands) -> None:
        for node in nodes:
            self._note("planned restart", [node])
            logged = node.log.stat().st_size
            node.process.send_signal(signal.SIGUSR1)
            self._expect(f"{node.name} stops by itself", node.process.wait(STOP_LIMIT) == 0)
            handovers = [line for line in node.log.read_bytes()[logged:].splitlines() if b"handing partitions over" in line]
            self._expect("it and its job keep their copies", bool(handovers) and all(b"for a restart" in line for line in handovers))
            self._start([node], build)

    def _crash(self, victims: list[local.Node], build: Commands | None = None) -> None:
        self._note("kill", victims)
        local.kill(victims)
        time.sleep(1)
        self._start(victims, build)

    def _start(self, nodes: list[local.Node], build: Commands | None) -> None:
        for node in nodes:
            if build:
                node.install(build.tidetable)
            node.start()
        if not self.recorder.await_whole():
            raise RuntimeError("the cluster did not recover")

    def _finalize_while_the_controller_dies(self) -> None:
        controller = self._controller()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            pool.submit(self.later.run, "upgrade", "finalize")
            # The kill comes as soon as the node's port has the request, or just after.
            logs = [(node.log, node.log.stat().st_size) for node in self.nodes]
            deadline = time.monotonic() + STOP_LIMIT
            while time.monotonic() < deadline and not any(b"finalize the upgrade" in log.read_bytes()[size:] for log, size in logs):
                time.sleep(0.005)
            self._crash([controller])
        self._expect("the upgrade is finalized", self.later.run("upgrade", "finalize")["ok"])
        self._expect("the next release is active", self.earlier.run("upgrade", "status")["answer"]["active"] != self.first_release)
        self.recorder.await_("the named job to follow", lambda: self.later.run("status", "--job", "tally")["answer"]
                             .get("upgrade", {}).get("active", self.first_release) != self.first_release)

    def _try_to_go_back(self, node: local.Node) -> None:
        self._note("start on the earlier release after finalizing", [node])
        node.process.terminate()
        node.process.wait(STOP_LIMIT)
        before, logged = digests(node.data), node.log.stat().st_size
        node.install(self.earlier.tidetable)
        node.start()
        refused = node.process.wait(STOP_LIMIT) != 0 and b"has been finalized" in node.log.read_bytes()[logged:]
        self._expect("the earlier release refuses to start", refused)
        self._expect("it changes no file", digests(node.data) == before)
        self._start([node], self.later)

    def _expect_releases(self, upgraded: list[local.Node]) -> None:
        for commands in (self.earlier, self.later):
            shown = commands.run("upgrade", "status")["answer"]
            newer = {node["id"] for node in shown["nodes"] if node["release"] != self.first_release}
            self._expect(f"upgrade status shows {len(upgraded)} upgraded nodes",
                         (shown["active"], newer, shown["can_finalize"])
                         == (self.first_release, {node.name for node in upgraded}, len(upgraded) == NODES))

    def _controller(self) -> local.Node:
        name = self.recorder.await_whole()["controller"]
        return next(node for node in self.nodes if node.name == name)

    def _expect(self, what: str, holds: bool) -> None:
        if not holds:
            raise RuntimeError(f"it is not so that {what}")
        print("holds:", what, flush=True)

    def _note(self, kind: str, nodes: list[local.Node]) -> None:
        names = [node.name for node in nodes]
        self.recorder.record.add("fault", kind=kind, nodes=names)
        print(f"{time.monotonic():.1f} {time.strftime('%T')} {kind}: {' '.join(names)}", flush=True)


def feed_is_whole(commands: Commands, access: Access) -> bool:
    """Whether the named job has taken each record of the output once."""
    wanted: dict[str, dict[str, int]] = {}
    for line in commands.lines("follow", "changes", "--until-now"):
        change = json.loads(line)["record"]
        tally = wanted.setdefault(change["key"], {"count": 0, "sum": 0})
        tally["count"] += 1
        tally["sum"] += change["after"]
    http = Http(access)
    found = {key: http.call(access.nodes[0], f"/v1/tables/tallies/rows/{key}")["answer"].get("row") for key in wanted}
    http.close()
    return bool(wanted) and found == wanted


def upgrade(folder: Path, options: Any, earlier_command: Path, tally: str) -> None:
    notes = record.Record(folder / "record.jsonl")
    base_port = int(os.environ.get("PORT", 0)) or local.free_base_port(NODES + 1)
    with local.cluster(earlier_command, folder, NODES, base_port, local.SETTINGS) as nodes:
        access = Access(tuple(node.address for node in nodes))
        earlier, later = (Commands(access.nodes, notes, folder / "secrets/admin.credentials", tidetable=command)
                          for command in (earlier_command, TIDETABLE))
        with Load(options, access, earlier, folder / "probe", f"127.0.0.1:{base_port + NODES * local.PORTS_PER_NODE}") as load:
            load.start(0)
            try:
                if not (deploy := earlier.run("job", "deploy", tally, "--name", "tally", "--partitions", 8))["ok"]:
                    raise RuntimeError(deploy["error"])
                RollingUpgrade(nodes, load, earlier, later).run()
            except (RuntimeError, subprocess.TimeoutExpired) as problem:
                notes.stuck(str(problem))
            load.finish()
            load.recorder.await_("the named job to hold each record of its feed once", lambda: feed_is_whole(earlier, access))


def main(released: Path, tally: str) -> None:
    """`released` is the last release's command, and `tally` the jar of the named job. A failed run keeps its folder."""
    folder = Path(tempfile.mkdtemp(prefix="tidetable-rolling-"))
    options = argparse.Namespace(seed=random.randrange(10**6), pace=2, drill=["kafka", "deploy", "backup"], bench=None)
    print(f"seed {options.seed}, in {folder}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    upgrade(folder, options, released, tally)
    if not report(record.load(folder / "record.jsonl")):
        sys.exit(f"FAILED. The record and the nodes' logs are in {folder}")
    shutil.rmtree(folder)
