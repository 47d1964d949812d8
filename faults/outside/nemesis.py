"""Seeded faults on a local cluster. Each starts from a whole cluster, and ends with every process running."""
import contextlib
import dataclasses
import random
import subprocess
import time

from . import disks, salvage, standbys
from .local import kill

FAULTS = ("crash", "crash_three_voters", "crash_all", "crash_during_recovery", "pause", "pause_majority", "harm_disks",
          "crash_all_and_harm_disks", "foreign_disk", "retire", "crash_all_and_retire", "pass_over",
          "pass_over_and_lose_two", "let_back_and_lose_two")
FOREIGN_DISK_LIMIT = 60


class Nemesis:
    def __init__(self, nodes, recorder, seed, commands, foreign_disk=None, has_drills=False):
        """`foreign_disk` is a data folder of another cluster. Drills may leave no moment at which standbys can be judged."""
        self.nodes, self.recorder, self.commands, self._foreign_disk = nodes, recorder, commands, foreign_disk
        self.random = random.Random(seed)
        self.has_drills = has_drills
        self.status = None

    def deal(self, seconds):
        """Yields faults like cards from a shuffled deck, so that a short run has many kinds."""
        deadline = time.monotonic() + seconds
        while True:
            for fault in self.random.sample(FAULTS, len(FAULTS)):
                if time.monotonic() > deadline:
                    return
                yield fault

    def run(self, faults):
        for fault in faults:
            self.status = self.recorder.await_whole()
            if self.recorder.record.is_stuck:
                return
            self._wait(0.5, 2)
            getattr(self, fault)()

    def crash(self):
        victims = self._victims(self.random.randint(1, 2))
        self._kill("kill", victims)
        self._restart(victims)

    def crash_three_voters(self):
        victims = self.random.sample(self._voters(), 3)
        self._kill("kill three voters", victims)
        self._restart(victims)

    def crash_all(self):
        self._kill("kill all", self.nodes)
        self._restart(self.nodes)

    def crash_during_recovery(self):
        first, second = self._victims(2)
        self._kill("kill", [first])
        self._wait(0.05, 1.5)
        if self.random.random() < 0.5:
            self._kill("kill during recovery", [second])
            self._restart([first, second])
        else:
            self._pause("pause during recovery", [second], 0.5, 4)
            self._restart([first])

    def pause(self):
        self._pause("pause", self._victims(self.random.randint(1, 2)), 0.3, 5)

    def pause_majority(self):
        """With three voters stopped, the other nodes are cut off from the control majority (P7)."""
        self.recorder.record.plan("P7", "fresh again")
        victims = self.random.sample(self._voters(), 3)
        t0, t1 = self._pause("pause three voters", victims, 4, 8)
        self.recorder.record.add("cut", nodes=[node.address for node in self.nodes if node not in victims], t0=t0, t1=t1)

    def pass_over(self):
        if not self.has_drills:
            self.recorder.record.plan("standbys")
        with self._passed_over():
            self._wait(0, 3)

    def pass_over_and_lose_two(self):
        """A node that is fenced still has its disk, so two others may lose theirs (P1)."""
        with self._passed_over() as others:
            self._wait(1, 6)
            victims = self.random.sample(others, 2)
            self._lose(victims)
        self._restart(victims)

    def let_back_and_lose_two(self):
        """The same, while it catches up or gets its places back."""
        with self._passed_over() as others:
            self._wait(1, 6)
        self._wait(0, 15)
        victims = self.random.sample(others, 2)
        self._lose(victims)
        self._restart(victims)

    def harm_disks(self):
        victims = self._victims(self.random.randint(1, 2))
        kill(victims)
        self._harm(victims)
        self._restart(victims)

    def crash_all_and_harm_disks(self):
        self._kill("kill all", self.nodes)
        self._harm(self._victims(2))
        self._restart(self.nodes)

    def foreign_disk(self):
        """The node must exit, and say why. It then returns with an empty disk."""
        node, = self._victims(1)
        kill([node])
        disks.swap_in(node.data, self._foreign_disk)
        self._note("disk foreign", [node])
        logged = node.log.stat().st_size
        node.start()
        try:
            code = node.process.wait(FOREIGN_DISK_LIMIT)
        except subprocess.TimeoutExpired:
            code = None
        kill([node])
        self.recorder.record.add("foreign", node=node.name, exit=code, log=node.log.read_bytes()[logged:].decode())
        disks.harm(node.data, "empty", self.random)
        node.start()

    def retire(self):
        victims = self._victims(self.random.randint(1, 2))
        kill(victims)
        self._replace(victims)

    def crash_all_and_retire(self):
        """With no quorum left, the others wait for the voters that are gone until those are retired."""
        victims = self._victims(self.random.randint(1, 2))
        self._kill("kill all", self.nodes)
        self._restart([node for node in self.nodes if node not in victims])
        self._wait(2, 6)
        self._replace(victims)

    def lose_three(self):
        """Goes beyond the promise, so it comes last, after the recorder has finished."""
        def survey(stage, nodes, after_seconds):
            time.sleep(after_seconds)
            access = dataclasses.replace(self.recorder.access, nodes=tuple(node.address for node in nodes))
            salvage.survey(access, self.recorder.record, self.recorder.keys, stage)

        self.recorder.record.plan("three lost")
        victims = self._victims(3)
        kill(victims)
        survey("with three gone", [node for node in self.nodes if node not in victims], 3)
        self._replace(victims)
        survey("while they are replaced", self.nodes, 5)
        survey("once they are replaced", self.nodes, 15)

    @contextlib.contextmanager
    def _passed_over(self):
        """Keeps a node paused, from before it is fenced. Yields the others."""
        victim, *others = self._victims(len(self.nodes))
        victim.pause()
        self._note("pause until fenced", [victim])
        try:
            standbys.read_without(self.recorder, victim.name, [node.address for node in others])
            self.recorder.await_(f"{victim.name} to be fenced",
                                 lambda: standbys.state_of(victim.name, self.recorder.access, others[0].address) not in ("up", None))
            yield others
        finally:
            victim.resume()

    def _lose(self, victims):
        kill(victims)
        for node in victims:
            self._note("disk empty", [node], disks.harm(node.data, "empty", self.random))

    def _replace(self, victims):
        self._note("lost for good", victims)
        for node in victims:
            self.recorder.await_(f"{node.name} to be retired", lambda: self.commands.run("retire", node.name, "--force")["ok"])
            node.replace()
        self._restart(victims)

    def _harm(self, victims):
        for node in victims:
            kind = self.random.choice(disks.HARMS)
            if kind == "old" and not disks.old_copy(node.data).exists():
                kind = "empty"
            self._note(f"disk {kind}", [node], disks.harm(node.data, kind, self.random))

    def _kill(self, kind, victims):
        kill(victims)
        self._note(kind, victims)
        for node in victims:
            if self.random.random() < 0.5:
                disks.keep_copy(node.data)

    def _restart(self, victims):
        for node in self.random.sample(victims, len(victims)):
            self._wait(0, 3 / len(victims))
            node.start()

    def _pause(self, kind, victims, shortest, longest):
        for node in victims:
            node.pause()
        t0 = time.monotonic()
        self._note(kind, victims)
        self._wait(shortest, longest)
        t1 = time.monotonic()
        for node in victims:
            node.resume()
        return t0, t1

    def _victims(self, count):
        """Half of the time, the controller is the first."""
        nodes = self.random.sample(self.nodes, len(self.nodes))
        if self.random.random() < 0.5:
            nodes.sort(key=lambda node: node.name != self.status["controller"])
        return nodes[:count]

    def _voters(self):
        status = self.recorder.await_whole() or self.status
        names = {node["id"] for node in status["nodes"] if node["voter"]}
        return [node for node in self.nodes if node.name in names]

    def _note(self, kind, victims, detail=""):
        names = [node.name for node in victims]
        self.recorder.record.add("fault", kind=kind, nodes=names, controller=self.status["controller"], detail=detail)
        print(f"{time.monotonic():.1f} {time.strftime('%T')} {kind}: {' '.join(names)} {detail}", flush=True)

    def _wait(self, shortest, longest):
        time.sleep(self.random.uniform(shortest, longest))
