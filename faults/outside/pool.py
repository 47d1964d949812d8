"""A Redis client whose pool spans the nodes, and the check of what the manual promises it."""
import collections
import time

from . import redis_clients
from .clients import TIMEOUTS, Updater
from .connections import Redis, RedisError
from .history import epoch_of
from .promises import describe, is_behind
from .record import NO_ANSWER, NOT_SENT, OK


class Pool(Updater):
    """Keeps a connection to each node, passes no token, and reads each update back at once through another connection."""

    def __init__(self, run, name):
        super().__init__(run, name, run.access.nodes[0])
        self._open = {}

    def step(self):
        self.home = self.any_node()
        super().step()
        self._read_back(self.some_keys())

    def _try(self, update, node, drop_reply=False):
        call = {"session": None, "pool": self.name, "node": node, "t0": time.monotonic(), "status": NOT_SENT, "answer": {}}
        try:
            redis = self._connection(node)
            call["status"] = NO_ANSWER
            answer = redis.call("TT.UPDATE", update["key"], update["id"], *redis_clients.words_of(update["edits"]))
            call.update(answer=dict(zip(("stamp", "position"), answer, strict=True)), status=OK)
        except RedisError as error:
            call.update(redis_clients.failure(error))
        except OSError:
            self._drop(node)
        self.run.record.add("update", **update, **call, t1=time.monotonic())
        if call["status"] == OK:
            self._read_back(list({update["key"], self.random.choice((update["key"], *self.run.contended))}))
        return call["status"]

    def _read_back(self, keys):
        node = self.any_node()
        try:
            redis_clients.read(self.run.record, self._connection(node), None, keys, pool=self.name)
        except (OSError, RedisError):
            self._drop(node)

    def _connection(self, node):
        if node not in self._open:
            self._open[node] = Redis(self.run.access, node, self.name, self.random.choice(TIMEOUTS[1:]))
        return self._open[node]

    def _drop(self, node):
        if redis := self._open.pop(node, None):
            redis.close()


def pools(history):
    """Through whichever connection, a read, stale or not, shows the pool's updates, and no older epoch than the last read."""
    reached, stamps = collections.defaultdict(int), collections.defaultdict(int)
    calls = (call for call in history.reads + history.entries["update"] if "pool" in call and call["status"] == OK)
    for call in sorted(calls, key=lambda call: call["t0"]):
        name = call["pool"]
        if call["op"] == "update":
            stamps[name, call["key"]] = max(stamps[name, call["key"]], epoch_of(call))
        else:
            needed = max(reached[name], *(stamps[name, key] for key in call["keys"]))
            if is_behind(history, call, needed):
                yield f"{describe(call)} is behind epoch {needed}, which {name} needs"
            reached[name] = max(reached[name], call["epoch"] or 0)
