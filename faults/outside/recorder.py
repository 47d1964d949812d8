"""Runs the callers against a cluster, and ends by reading every row through every node."""
import re
import secrets
import threading
import time
import traceback

from .clients import Client, HotReader, Knocker, Producer, Reader, Sentry, Tracker, Updater, Watcher
from .connections import Http
from .idle import Sleepers
from .pool import Pool
from .races import Race
from .record import FORMAT, OK
from .redis_clients import RedisReader, RedisUpdater

RECOVERY_LIMIT = 120
# Once anything is stuck the run has failed, and only its evidence is left to gather.
LIMIT_ONCE_STUCK = 10
ODD_ENDINGS = {1: "é", 2: "☃😀", 3: '"', 4: "\\", 5: "\t x"}
DRILLS_CAUSE = re.compile("marked stale|has waited|Kafka source|user code|not deterministic|memory is at its limit|memory is short")
# Status lists these among its problems also while it is healthy.
NOTICE = re.compile("^note: |damage was found")


def is_whole(status, upset=False):
    """Whether every node is up, every partition has its three copies, and nothing is wrong but what a drill has upset."""
    problems = [problem for problem in status["problems"] if not NOTICE.search(problem)]
    is_well = status["healthy"] or upset and problems and all(map(DRILLS_CAUSE.search, problems))
    return (is_well and status["partitions"]["short_of_copies"] == 0
            and all(node["state"] != "down" for node in status["nodes"]))


class Recorder:
    def __init__(self, access, record, seed, pace):
        """`pace` is about how many calls a second each caller makes."""
        self.access, self.record, self.seed, self.pace = access, record, seed, pace
        # Keys and streams are new, so a used cluster will do.
        prefix = self.prefix = secrets.token_hex(2)
        self.viewers = [f"{prefix}u{n}" for n in range(150)]
        self.videos = [f"{prefix}v{n}{ODD_ENDINGS.get(n, '')}" for n in range(50)]
        self.streams = [f"{prefix}s{n}" for n in range(6)]
        self.marks = [f"viewers:{stream}" for stream in self.streams]
        self.updatable = [f"viewers:{key}" for key in self.viewers] + [f"videos:{key}" for key in self.videos]
        self.keys = self.updatable + self.marks
        self.contended = self.updatable[::40]
        # A delete hides what a row had lost or doubled, so most rows are never deleted.
        self.deletable = set(self.updatable[::7])
        self.tracked_epoch = -1
        self.model_size = self.interval = None
        self.upset = False
        # Faults that come by a timetable do not wait for recovery, so the time for it counts from their end.
        self.faults_end = 0
        self.stopping = threading.Event()
        self._threads = []

    def start(self):
        status = self.await_whole()
        if not status:
            raise SystemExit("the cluster is not healthy, so nothing was recorded")
        http = Http(self.access)
        tables = http.call(self.access.nodes[0], "/v1/tables")["answer"]["tables"]
        self.model_size, = (field["size"] for table in tables for field in table["fields"] if field["name"] == "model")
        self.interval = status["interval_millis"] / 1000
        self.record.add("start", format=FORMAT, interval=self.interval, model_size=self.model_size, keys=self.keys, wall=time.time())
        clients = [Producer(self, f"producer{n}", stream) for n, stream in enumerate(self.streams)]
        clients += [Tracker(self, f"tracker{n}", has_session=False) for n in range(3)]
        clients += [Reader(self, f"reader{n}") for n in range(3)]
        clients += [HotReader(self, f"hot{n}", node) for n, node in enumerate(self.access.nodes[:4])]
        clients += [RedisReader(self, f"redis{n}") for n in range(2)] + [Watcher(self, "watcher", has_session=False)]
        clients += [Race(self, f"race{n}") for n in range(2)] + [Pool(self, f"pool{n}") for n in range(2)] + [Sleepers(self, "sleepers")]
        for n, node in enumerate(self.access.nodes):
            clients += [Updater(self, f"updater{n}a", node), RedisUpdater(self, f"updater{n}b", node), Knocker(self, f"knocker{n}", node)]
            clients += [Reader(self, f"stranger{n}", node, has_session=False), Sentry(self, f"sentry{n}", node, has_session=False)]
        self.spawn(*clients)

    def spawn(self, *clients):
        threads = [threading.Thread(target=self._work, args=[c], name=c.name, daemon=True) for c in clients]
        for thread in threads:
            thread.start()
        self._threads += threads
        return threads

    def finish(self):
        """Call this once the faults are healed."""
        self.await_whole()
        self.stopping.set()
        t0 = time.monotonic()
        for thread in self._threads:
            thread.join(self.time_left(t0))
            if thread.is_alive():
                self.record.stuck(f"{thread.name} got no answer")
        # By P6 a fresh read now holds everything. The wait also gives a refused write time to show, if it wrongly will.
        time.sleep(2)
        auditor = Client(self, "auditor", has_session=False)
        for node in self.access.nodes:
            if not self.await_(f"a fresh read through {node}", lambda: not auditor.read(node, self.keys, final=True).get("stale", True)):
                break

    def await_(self, what, attempt):
        """Attempts something until it succeeds, or records that it never did."""
        t0 = time.monotonic()
        while not attempt():
            if not self.time_left(t0):
                self.record.stuck(f"waited in vain for {what}")
                return False
            time.sleep(0.2)
        return True

    def await_whole(self):
        """Returns the status once all nodes agree that the cluster is whole, or records that they never did."""
        http = Http(self.access)
        t0 = time.monotonic()
        while True:
            calls = [http.call(node, "/v1/status") for node in self.access.nodes]
            unwell = [call for call in calls if call["status"] != OK or not is_whole(call["answer"], self.upset)]
            if not unwell or not self.time_left(t0):
                break
            time.sleep(0.3)
        http.close()
        for call in unwell:
            self.record.stuck(f"{call['node']} says {call['answer'].get('problems', call['answer'])}")
        return None if unwell else calls[0]["answer"]

    def time_left(self, t0):
        deadline = t0 + LIMIT_ONCE_STUCK if self.record.is_stuck else max(t0, self.faults_end) + RECOVERY_LIMIT
        return max(0, deadline - time.monotonic())

    def _work(self, client):
        try:
            client.work()
        except Exception:  # An answer that cannot be parsed must fail the run, not just end a thread.
            self.record.stuck(f"{client.name} failed: {traceback.format_exc()}")
