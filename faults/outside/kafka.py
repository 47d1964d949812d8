"""A real Kafka broker, and a caller that writes books to it."""
import base64
import collections
import contextlib
import json
import queue
import subprocess
import threading
import time
import uuid

from . import ledger
from .clients import Client
from .commands import BUILT, java
from .ledger_clients import draw_entry, event_of
from .record import OK

# The manual allows the cluster this long to notice a new partition.
NOTICE_SECONDS = 1
CLASS_PATH = f"{BUILT}/kafka/*:{BUILT}/feeder"


class Broker:
    """Has neither TLS nor credentials. Unless `address` is on 127.0.0.1, it listens on every interface."""

    def __init__(self, address, folder):
        self.address = address
        folder.mkdir(parents=True)
        self.log = open(folder / "kafka.log", "a")
        self._settings = folder / "server.properties"
        host, _, port = address.rpartition(":")
        bind, controller = address if host == "127.0.0.1" else f"0.0.0.0:{port}", f"127.0.0.1:{int(port) + 1}"
        self._settings.write_text("\n".join((
            "process.roles=broker,controller", "node.id=1", f"controller.quorum.voters=1@{controller}",
            f"listeners=PLAINTEXT://{bind},CONTROLLER://{controller}", f"advertised.listeners=PLAINTEXT://{address}",
            "controller.listener.names=CONTROLLER",
            f"log.dirs={folder / 'data'}", "broker.session.timeout.ms=3000", "broker.heartbeat.interval.ms=500",
            "offsets.topic.replication.factor=1", "transaction.state.log.replication.factor=1",
            "transaction.state.log.min.isr=1", "transaction.state.log.num.partitions=1", "log.cleaner.enable=false")))
        cluster_id = base64.urlsafe_b64encode(b"\0" + uuid.uuid4().bytes[1:]).decode().rstrip("=")
        subprocess.run(java(CLASS_PATH, "kafka.tools.StorageTool", "format", "-t", cluster_id, "-c", self._settings), check=True,
                       stdout=self.log, stderr=self.log)
        self.start()

    def start(self):
        self._process = subprocess.Popen(java(CLASS_PATH, "kafka.Kafka", self._settings), stdout=self.log, stderr=self.log)

    def kill(self):
        self._process.kill()
        self._process.wait()


class Feeder(Client):
    """Writes one book to each partition, with aborted transactions and malformed values. Records what a consumer then finds."""

    def __init__(self, run, broker, topic, books):
        super().__init__(run, "feeder")
        self.broker, self.topic, self.books = broker, topic, books
        self.live = collections.Counter()
        self._found_lines = set()
        self._written = self._first_offset = self._noticed = 0
        self._writing = threading.Lock()
        self._start()

    def step(self):
        with self._writing:
            count = self.random.randint(1, 30)
            self._write([(self.random.randrange(len(self.books)), "malformed" if self.chance(0.005) else None) for _ in range(count)],
                        aborted=self.chance(0.2))
        time.sleep(0.2)

    def finish(self):
        with self._writing:
            self._end_books()
            # So that the topic ends in records which no reader may apply.
            self._write([(partition, None) for partition in range(len(self.books))], aborted=True)

    def _end_books(self):
        """A killed broker can give a transaction the wrong outcome, so counts cannot tell when the consumer has found all."""
        self._write([(partition, "none") for partition in range(len(self.books))], aborted=False)
        last_lines = range(self._written - len(self.books), self._written)
        while not self._found_lines.issuperset(last_lines):
            time.sleep(0.1)

    @contextlib.contextmanager
    def held(self):
        """Ends each book with a sound entry, so that `live` tells when a reader has passed its dead ones too."""
        with self._writing:
            self._end_books()
            yield

    def make_topic_again(self):
        """Call this while `held`."""
        self.kill()
        self._first_offset += ledger.TOPIC_OFFSETS
        self._start()
        self._noticed = time.monotonic() + NOTICE_SECONDS

    def kill(self):
        self._process.kill()
        self._process.wait()

    def _start(self):
        self._process = subprocess.Popen(java(CLASS_PATH, "Feeder", self.broker.address, self.topic, str(len(self.books))), text=True, bufsize=1,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.broker.log)
        self._ready = queue.SimpleQueue()
        threading.Thread(target=self._listen, args=[self._process, self._ready], daemon=True).start()
        self._await_ready()

    def _write(self, partitions_and_traps, aborted):
        for partition, trap in partitions_and_traps:
            entry = draw_entry(self.random, self._written, trap)
            self._written += 1
            # The cluster leaves out the field that its source lacks.
            value = json.dumps(event_of(self.books[partition], entry) | {"entry": entry})
            print(partition, value[:-1] if entry.trap == "malformed" else value, file=self._process.stdin)
        print("abort" if aborted else "commit", file=self._process.stdin)
        self._await_ready()

    def _await_ready(self):
        if not self._ready.get():
            raise ChildProcessError("Kafka's producer has exited; see kafka.log")

    def _listen(self, process, ready):
        for line in process.stdout:
            if line == "ready\n":
                ready.put(True)
                continue
            partition, offset, value = line.rstrip("}\n").split(" ", 2)
            entry = ledger.Entry(*json.loads(value + "}")["entry"])._replace(offset=self._first_offset + int(offset))
            book = self.books[int(partition)]
            self.run.record.add("page", book=book, entries=[entry])
            self.run.record.add("post", book=book, end=entry.offset + 1, status=OK, t1=max(time.monotonic(), self._noticed))
            self.live[book] += not entry.is_dead
            self._found_lines.add(entry.line)
        ready.put(False)
