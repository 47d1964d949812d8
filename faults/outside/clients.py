"""The callers. Each runs on a thread of its own, and records every try."""
import heapq
import itertools
import json
import random
import threading
import time
import urllib.parse

from . import model
from .connections import Http
from .record import OK, UNCOMPARED, changed_nothing

# The short ones lose replies, and keep callers from all piling up on one silent node. The long one outlasts a node's own tries.
TIMEOUTS = (0.3, 1.0, 1.0, 2.0, 7.0)
SEPARATORS = ((",", ":"), (", ", ": "), (" ,\t", " : "))


class Client:
    def __init__(self, run, name, home=None, has_session=True):
        self.run, self.name, self.home = run, name, home
        self.random = random.Random(f"{run.seed}/{name}")
        self.http = Http(run.access, name if has_session else None)

    def work(self):
        while not self.run.stopping.is_set():
            self.step()
            time.sleep(self.random.expovariate(self.run.pace))
        self.finish()

    def step(self):
        raise NotImplementedError

    def finish(self):
        """Gets an answer for every write whose outcome is still unknown."""

    def chance(self, probability):
        return self.random.random() < probability

    def any_node(self):
        return self.random.choice(self.run.access.nodes)

    def some_keys(self):
        return self.random.sample(self.run.keys, self.random.choice((1, 1, 1, 2, 5, 20)))

    def read(self, node, keys, timeout=None, **notes):
        timeout = timeout or self.random.choice(TIMEOUTS)
        if len(keys) == 1:
            call = self.http.call(node, row_path(keys[0]), timeout=timeout)
        else:
            call = self.http.call(node, "/v1/read", keys_body(keys), timeout)
        answer = call["answer"]
        if "epoch" in answer:
            rows = answer["rows"] if len(keys) > 1 else [answer["row"]]
            call.update(status=OK, answer={}, epoch=answer["epoch"], stale=answer["stale"],
                        rows=[model.packed(key, row) for key, row in zip(keys, rows, strict=True)])
        self.run.record.add("read", keys=keys, **call, **notes)
        return call


def row_path(key):
    return "/v1/tables/{}/rows/{}".format(*map(urllib.parse.quote, key.split(":")))


def keys_body(keys):
    return json.dumps({"keys": [dict(zip(("table", "key"), key.split(":"))) for key in keys]})


class Reader(Client):
    def step(self):
        self.read(self.home or self.any_node(), self.some_keys())


class Sentry(Client):
    """Reads every few milliseconds while an epoch grows stale (P6). Other readers are mostly waiting for a silent node by then."""
    epoch, since, keys = -1, 0, None

    def work(self):
        while not self.run.stopping.is_set():
            self.keys = self.keys or [self.random.choice(self.run.keys)]
            call = self.read(self.home, self.keys, timeout=self.run.interval / 4)
            if call["status"] != OK:
                self.keys = None
            elif call["epoch"] > self.epoch:
                self.epoch, self.since = call["epoch"], call["t0"]
            is_ageing = call.get("stale") is False and call["t1"] - self.since > self.run.interval
            time.sleep(0.005 if is_ageing else self.run.interval / 5)


class Tracker(Client):
    """Watches the streams' marks, and reads every row once for each epoch that it sees."""

    def step(self):
        node = self.any_node()
        if self.read(node, self.run.marks, timeout=0.5).get("epoch", -1) > self.run.tracked_epoch:
            epoch = self.read(node, self.run.keys, timeout=0.5).get("epoch", -1)
            self.run.tracked_epoch = max(self.run.tracked_epoch, epoch)
        time.sleep(0.05)


class Updater(Client):
    """Sends each update through its home node first, and retries through any."""
    timeouts = TIMEOUTS

    def __init__(self, run, name, home):
        super().__init__(run, name, home)
        self.numbers = itertools.count()
        self.postponed = []

    def step(self):
        self._send_new()
        # One retry a step, so that new updates keep coming through a node that is cut off.
        if self.postponed and self.postponed[0][0] < time.monotonic():
            *_, update = heapq.heappop(self.postponed)
            if self._try(update, self.any_node()) != OK:
                self._postpone(update)

    def finish(self):
        for *_, update in self.postponed:
            while self._try(update, self.any_node()) != OK:
                time.sleep(0.1)

    def _next_key(self):
        return self.random.choice(self.run.contended if self.chance(0.4) else self.run.updatable)

    def _send_new(self):
        key = self._next_key()
        update = {"id": f"{self.name}-{next(self.numbers)}", "key": key, "edits": self._edits(key)}
        status = self._try(update, self.home, drop_reply=self.chance(0.08))
        if changed_nothing(status):
            return  # Given up, so it must never show.
        if status != OK or self.chance(0.03):
            self._postpone(update)
        if self.chance(0.04):
            self._read_back(list({key, *self.some_keys()}))

    def _read_back(self, keys):
        self.read(self.any_node(), keys)

    def _postpone(self, update):
        delay = self.random.choice((0, self.random.uniform(0, 20)))
        heapq.heappush(self.postponed, (time.monotonic() + delay, update["id"], update))

    def _edits(self, key):
        if key in self.run.deletable and self.chance(0.05):
            return {"delete": True}
        edits = {"add": {"strikes": self.random.randint(1, 1000)}}
        if self.chance(0.5):
            edits["set"] = {"label": self.random.getrandbits(48)}
            if self.chance(0.4):
                edits["set"]["banned" if model.table_of(key) == "viewers" else "blocked"] = self.chance(0.25)
        return edits

    def _try(self, update, node, drop_reply=False):
        call = self.http.call(node, row_path(update["key"]), json.dumps(update["edits"]), self.random.choice(self.timeouts),
                              {"Idempotency-Key": update["id"]}, drop_reply)
        self.run.record.add("update", **update, **call)
        return call["status"]


class Knocker(Updater):
    """Never waits long, so that a node is asked for new updates all the while that it is cut off (P7)."""
    timeouts = (0.4,)

    def step(self):
        super().step()
        time.sleep(0.3)


class HotReader(Updater):
    """Reads one row so often that the node which it asks turns to a borrowed copy, and updates that row in between (P4)."""
    burst = 60

    def step(self):
        node, self._key = self.any_node(), super()._next_key()
        update_at = self.random.randrange(2 * self.burst)
        for n in range(self.burst):
            if n == update_at:
                super().step()
            if self.read(node, [self._key], hot=True)["status"] != OK:
                break
            time.sleep(0.004)
        time.sleep(10 / self.run.pace)

    def _next_key(self):
        return self._key


class Producer(Client):
    """Sends one stream, with resends that overlap the batch before and hedges that overlap the next."""

    def __init__(self, run, name, stream):
        super().__init__(run, name)
        self.numbers = itertools.count()
        self.stream = stream
        self.offset = 0
        self.previous = None
        self.settled = []
        self.hedges = []

    def step(self):
        batches = [self._batch(self.offset)]
        hedged = self.chance(0.4)
        if hedged:
            if self.chance(0.5):
                batches.append(self._batch(self.offset + len(batches[0]["events"])))
            self._hedge(batches)
        for batch in batches:
            self._settle(batch, may_withdraw=not hedged)
        if self.chance(0.1):
            self.read(self.any_node(), self.some_keys())
        if self.chance(0.02):
            self._send(self.http, self.any_node(), [self._batch(self.offset + 10**9)], 1.0, forged=True)
        if self.previous and self.chance(0.1):
            self._send_other_events(self.random.choice(self.settled))

    def finish(self):
        for hedge in self.hedges:
            hedge.join()
        while self.settled and self._send_other_events(self.settled[-1]) not in (OK, 409, UNCOMPARED):
            time.sleep(0.1)

    def _settle(self, batch, may_withdraw):
        while True:
            overlap = [self.previous] if self.previous and self.chance(0.25) else []
            status = self._send(self.http, self.any_node(), overlap + [batch], self.random.choice((1.0, 2.0, 2.0, 12.0)),
                                drop_reply=self.chance(0.08))
            if status == OK:
                self.offset += len(batch["events"])
                self.previous = batch
                self.settled.append(batch)
                return
            may_withdraw &= changed_nothing(status)
            if may_withdraw:
                return  # Other events take its offsets, so it must never show.
            time.sleep(0.1)

    def _send_other_events(self, batch: dict) -> int:
        """Sends a committed batch again with one event changed, as a second sender under the same name would."""
        events = [dict(zip(model.EVENT_FIELDS, event)) for event in batch["events"]]
        self.random.choice(events)["watch_ms"] += 1
        path = f"/v1/sources/events/events?stream={self.stream}&offset={batch['offset']}"
        call = self.http.call(self.any_node(), path, "\n".join(map(json.dumps, events)), self.random.choice(TIMEOUTS))
        self.run.record.add("impostor", stream=self.stream, offset=batch["offset"], **call)
        return call["status"]

    def _hedge(self, batches):
        def send():
            http = Http(self.run.access)
            self._send(http, node, batches, 12.0)
            http.close()

        node = self.any_node()
        hedge = threading.Timer(self.random.choice((0, 0, 0.2, 0.5)), send)
        hedge.daemon = True
        hedge.start()
        self.hedges = [earlier for earlier in self.hedges if earlier.is_alive()] + [hedge]

    def _batch(self, offset):
        pick = self.random.choice
        events = [[pick(self.run.viewers), pick(self.run.videos), pick(tuple(model.COUNTER_OF)), self.random.randrange(5000),
                   self.random.getrandbits(30)] for _ in range(self.random.randint(1, 120))]
        events.append([self.stream, pick(self.run.videos), "view", 0, offset + len(events) + 1])  # The mark: see replay.py.
        batch = {"id": f"{self.name}-{next(self.numbers)}", "stream": self.stream, "offset": offset, "events": events}
        self.run.record.add("batch", **batch)
        return batch

    def _send(self, http, node, batches, timeout, drop_reply=False, forged=False):
        # Spelling varies from try to try, since the cluster has one reader for usual JSON and another for the rest.
        style = {"ensure_ascii": self.chance(0.5), "sort_keys": self.chance(0.5), "separators": self.random.choice(SEPARATORS)}
        lines = (json.dumps(dict(zip(model.EVENT_FIELDS, event)), **style) for batch in batches for event in batch["events"])
        path = f"/v1/sources/events/events?stream={self.stream}&offset={batches[0]['offset']}"
        call = http.call(node, path, "\n".join(lines), timeout, drop_reply=drop_reply)
        # Its sender has sent these events before, and goes on. They must be there as after a 200, and overlaps.py judges the answer.
        end = batches[-1]["offset"] + len(batches[-1]["events"])
        if call["status"] == UNCOMPARED and call["answer"].get("next_offset", -1) >= end:
            call["status"] = OK
        self.run.record.add("send", batches=[batch["id"] for batch in batches], forged=forged, **call)
        return call["status"]


class Watcher(Client):
    """Records the status whenever it changes, to explain the rest of the record."""
    seen = None

    def step(self):
        node = self.any_node()
        call = self.http.call(node, "/v1/status", timeout=1.0)
        if call["status"] == OK:
            state = {name: call["answer"].get(name) for name in ("healthy", "serving", "controller", "problems")}
            if state != self.seen:
                timings = call["answer"].get("recent_epochs", [])[-3:]
                self.run.record.add("status", node=node, epoch=call["answer"].get("epoch"), timings=timings, **state)
                self.seen = state
        time.sleep(0.5)
