"""The record of a run: JSON Lines, each with an `op`. Times are seconds on the recording machine's monotonic clock.

    start    format, interval, model_size, keys, wall (the calendar time at t)
    plan     checks, which must have something to judge
    batch    id, stream, offset, events
    send     batches (ids), forged (the cluster must reject it), and a call's fields
    impostor stream, offset, and a call's fields, of other events at offsets that were committed
    update   id, key, edits, and a call's fields
    read     keys, epoch, stale, rows, and a call's fields; maybe final, hot, idle, connected (when its Redis connection opened),
             pool (which an update may name too), and without (the one node that was stopped)
    standby  node, without and epoch of a read that was answered before the stopped node was fenced
    claim    id, key, round and amount of a conditional update, and a call's fields
    tally    key, label and strikes of a row that is raced for, and t0; maybe final
    status   what a node said of the cluster, whenever that changed
    fault    kind, nodes
    cut      nodes that could reach no control majority from t0 to t1
    stuck    what did not recover in time
    command  words, t0, t1, ok, answer and error of one run of `tidetable`
    foreign  node, and its exit and log when it was started on another cluster's disk
    survey   stage, the rows that were served, and each node's status, after three machines were lost

With the probe job:

    probe    books, fed_books (those from Kafka, by partition), topic
    page     book, entries
    post     book, end (the offset after the page), and a call's fields; from Kafka only status and t1, when a consumer got it
    audit    epoch, stale, books, and a call's fields; maybe final. A backup is an audit and a read, both with offsets.
    follow   follower, and a call's fields; epoch (up to which it has all), missed and changes of a page that it kept
    times    epochs, each with its batch time
    deploy   edition, t0 (of the first try), t1
    drill    kind, t0, and what status or the command said; for dice also rolled (the first epoch that may hold dice, and the first after them)
    halted   problems, of a status that asked for accept-replay
    letters  causes, of all dead letters at the end
    restored backup, and the rows, books and causes with which a restored cluster ended

A call's fields are session, node, t0 (before sending), t1 (after the answer), status and answer.
"""
import json
import threading
import time

FORMAT = 1
OK = 200
UNCOMPARED = 422
UNMET = 412
NOT_SENT = 0
NO_ANSWER = 1


def changed_nothing(status):
    return status in (NOT_SENT, 503) or 400 <= status < 500


class Record:
    def __init__(self, path):
        self._file = open(path, "a", buffering=1)
        self._lock = threading.Lock()
        self.is_stuck = False

    def stuck(self, what):
        if not self.is_stuck:
            print(f"{time.monotonic():.1f} {time.strftime('%T')} STUCK: {what}", flush=True)
        self.is_stuck = True
        self.add("stuck", what=what)

    def plan(self, *checks: str) -> None:
        """The run fails if one of these has nothing to judge."""
        self.add("plan", checks=checks)

    def add(self, op, **fields):
        line = json.dumps({"op": op, "t": time.monotonic(), **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def load(*paths):
    entries = []
    for path in paths:
        with open(path) as file:
            entries += map(json.loads, file)
    formats = [entry["format"] for entry in entries if entry["op"] == "start"]
    if formats != [FORMAT]:
        raise SystemExit(f"expected one run in record format {FORMAT}, but found formats {formats}")
    return entries
