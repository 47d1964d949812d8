"""One run on this machine: faults under load, and then what needs the load to have ended."""
import concurrent.futures
import random

from . import local
from .commands import Commands
from .connections import Access
from .load import BENCH_MARGIN, Load
from .nemesis import Nemesis
from .record import Record
from .recorder import Recorder
from .restore import Restore

RESTORE_FAULTS = ("crash", "pause", "crash_during_recovery")


class LocalRun:
    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        # A restored cluster has one more node, and the broker has the ports after that.
        self.base_port = options.base_port or local.free_base_port(options.nodes + 2)
        self.record = Record(folder / "record.jsonl")

    def run(self):
        options = self.options
        foreign_disk = self._foreign_disk() if "foreign_disk" in (options.fault or ["foreign_disk"]) else None
        broker = f"127.0.0.1:{self.base_port + (options.nodes + 1) * local.PORTS_PER_NODE}"
        with self._cluster(self.folder, options.nodes) as nodes:
            access, commands = self._way_in(self.folder, nodes)
            with Load(options, access, commands, self.folder / "probe", broker) as load:
                nemesis = Nemesis(nodes, load.recorder, options.seed, commands, foreign_disk, has_drills=bool(options.drill))
                load.start(options.seconds + BENCH_MARGIN)
                nemesis.run(options.fault or nemesis.deal(options.seconds))
                load.finish()
                self._note_exits(nodes)
                if self.record.is_stuck:
                    return
                if options.lose_three:
                    nemesis.lose_three()
                local.kill(nodes)
                if options.restore:
                    self._restore(load.probe)

    def _foreign_disk(self):
        """Runs another cluster at the same addresses for a moment, under the same kind of load."""
        folder = self.folder / "foreign"
        with self._cluster(folder, 5) as nodes:
            recorder = Recorder(self._way_in(folder, nodes)[0], Record(folder / "record.jsonl"), self.options.seed, self.options.pace)
            recorder.start()
            recorder.finish()
        return nodes[0].data

    def _restore(self, probe):
        folder = self.folder / "restored"
        with self._cluster(folder, self.options.nodes + 1) as nodes:
            access, commands = self._way_in(folder, nodes)
            restore = Restore(probe, access, commands)
            watcher = Recorder(access, self.record, self.options.seed, self.options.pace)
            watcher.await_whole()
            with concurrent.futures.ThreadPoolExecutor() as pool:
                loading = pool.submit(restore.load)
                faults = random.Random(self.options.seed).sample(RESTORE_FAULTS, 2)
                Nemesis(nodes, watcher, self.options.seed, commands).run(faults + ["crash_all"])
                loading.result()
            watcher.await_whole()
            restore.finish()
            self._note_exits(nodes)

    def _note_exits(self, nodes):
        """A process that a signal ended leaves nothing in its log."""
        for node in nodes:
            if (code := node.process.poll()) is not None:
                self.record.stuck(f"{node.name} has exited with {code}, though no fault ended it; see {node.log}")

    def _cluster(self, folder, node_count):
        return local.cluster(self.options.tidetable, folder, node_count, self.base_port, self.options.settings)

    def _way_in(self, folder, nodes):
        access = Access(tuple(node.address for node in nodes))
        return access, Commands(access.nodes, self.record, folder / "secrets/admin.credentials", tidetable=self.options.tidetable)
