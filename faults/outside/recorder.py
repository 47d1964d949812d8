"""Runs the callers against a cluster, and ends by reading every row through every node."""
import secrets
import threading
import time
import traceback

from .clients import Client, Producer, Reader, RedisReader, Tracker, Updater, Watcher
from .connections import Http
from .record import FORMAT, OK

RECOVERY_LIMIT = 120


def is_whole(status):
    """Whether every node is up, and every partition has its three copies."""
    return (status.get("healthy", False) and status["partitions"]["short_of_copies"] == 0
            and all(node["state"] != "down" for node in status["nodes"]))


class Recorder:
    def __init__(self, access, record, seed, pace):
        """`pace` is about how many calls a second each caller makes."""
        self.access, self.record, self.seed, self.pace = access, record, seed, pace
        # Keys and streams are new, so a used cluster will do.
        prefix = secrets.token_hex(2)
        self.viewers = [f"{prefix}u{n}" for n in range(150)]
        self.videos = [f"{prefix}v{n}" for n in range(50)]
        self.streams = [f"{prefix}s{n}" for n in range(6)]
        self.marks = [f"viewers:{stream}" for stream in self.streams]
        self.updatable = [f"viewers:{key}" for key in self.viewers] + [f"videos:{key}" for key in self.videos]
        self.keys = self.updatable + self.marks
        self.contended = self.updatable[::40]
        # A delete hides what a row had lost or doubled, so most rows are never deleted.
        self.deletable = set(self.updatable[::7])
        self.tracked_epoch = -1
        self.stopping = threading.Event()
        self._threads = []

    def start(self):
        status = self.await_whole()
        if not status:
            raise SystemExit("the cluster is not healthy, so nothing was recorded")
        http = Http(self.access)
        tables = http.call(self.access.nodes[0], "/v1/tables")["answer"]["tables"]
        model_size, = (field["size"] for table in tables for field in table["fields"] if field["name"] == "model")
        self.record.add("start", format=FORMAT, interval=status["interval_millis"] / 1000, model_size=model_size,
                        keys=self.keys, wall=time.time())
        clients = [Producer(self, f"producer{n}", stream) for n, stream in enumerate(self.streams)]
        clients += [Tracker(self, f"tracker{n}", has_session=False) for n in range(3)]
        clients += [Reader(self, f"reader{n}") for n in range(3)]
        clients += [RedisReader(self, f"redis{n}") for n in range(2)] + [Watcher(self, "watcher", has_session=False)]
        for n, node in enumerate(self.access.nodes):
            clients += [Updater(self, f"updater{n}{twin}", node) for twin in "ab"]
            clients += [Reader(self, f"stranger{n}", node, has_session=False)]
        self._threads = [threading.Thread(target=self._work, args=[c], name=c.name, daemon=True) for c in clients]
        for thread in self._threads:
            thread.start()

    def finish(self):
        """Call this once the faults are healed."""
        self.await_whole()
        self.stopping.set()
        deadline = time.monotonic() + RECOVERY_LIMIT
        for thread in self._threads:
            thread.join(max(0, deadline - time.monotonic()))
            if thread.is_alive():
                self.record.add("stuck", what=f"{thread.name} got no answer")
        # By P6 a fresh read now holds everything. The wait also gives a refused write time to show, if it wrongly will.
        time.sleep(2)
        auditor = Client(self, "auditor", has_session=False)
        deadline = time.monotonic() + RECOVERY_LIMIT
        for node in self.access.nodes:
            while auditor.read(node, self.keys, final=True).get("stale", True):
                if time.monotonic() > deadline:
                    self.record.add("stuck", what=f"{node} gives no fresh read")
                    break
                time.sleep(0.2)

    def await_whole(self):
        """Returns the status once all nodes agree that the cluster is whole, or records that they never did."""
        http = Http(self.access)
        deadline = time.monotonic() + RECOVERY_LIMIT
        while True:
            calls = [http.call(node, "/v1/status") for node in self.access.nodes]
            unwell = [call for call in calls if call["status"] != OK or not is_whole(call["answer"])]
            if not unwell or time.monotonic() > deadline:
                break
            time.sleep(0.3)
        http.close()
        for call in unwell:
            self.record.add("stuck", what=f"{call['node']} says {call['answer'].get('problems', call['answer'])}")
        return None if unwell else calls[0]["answer"]

    def _work(self, client):
        try:
            client.work()
        except Exception:  # An answer that cannot be parsed must fail the run, not just end a thread.
            self.record.add("stuck", what=f"{client.name} failed: {traceback.format_exc()}")
