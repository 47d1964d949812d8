"""The callers that speak the Redis protocol."""
import json
import time

from . import model
from .clients import TIMEOUTS, Client, Updater
from .connections import Redis, RedisError
from .record import NO_ANSWER, NOT_SENT, OK, UNMET

# As the record holds them: by the HTTP status that means the same.
STATUS_OF = {"STALE": 503, "UNAVAILABLE": 503, "OVERLOADED": 503, "UNKNOWN": 504, "UNMET": UNMET}


def failure(error):
    return {"status": STATUS_OF.get(str(error).split()[0], 400), "answer": {"error": str(error)}}


def read(record, redis, session, keys, **notes):
    call = {"session": session, "node": redis.node, "connected": redis.connected, "t0": time.monotonic(), "answer": {}}
    try:
        if len(keys) == 1:
            epoch, stale, rows = None, False, [redis.call("HGETALL", *keys)]
        else:
            epoch, stale, rows = redis.call("TT.GET", *keys)
        call.update(status=OK, epoch=epoch, stale=bool(stale),
                    rows=[model.packed(key, typed(row)) for key, row in zip(keys, rows, strict=True)])
    except RedisError as error:
        call.update(failure(error))
    record.add("read", keys=keys, t1=time.monotonic(), **call, **notes)


def typed(pairs):
    if not pairs:
        return None
    return {name: text if name == "last_video" else json.loads(text) for name, text in zip(pairs[::2], pairs[1::2])}


class RedisReader(Client):
    """Reads over one connection after another, each to any node, and passes no token between them."""

    def step(self):
        try:
            redis = Redis(self.run.access, self.any_node(), self.name)
        except (OSError, RedisError):
            return
        try:
            for _ in range(self.random.randint(1, 60)):
                read(self.run.record, redis, self.name, self.some_keys())
                time.sleep(self.random.expovariate(self.run.pace))
        except OSError:
            pass
        finally:
            redis.close()


class RedisUpdater(Updater):
    """Has one connection at a time, and so is one client. Some of its retries go by HTTP, under the same id."""
    _redis = None

    def _try(self, update, node, drop_reply=False):
        if node != self.home and self.chance(0.5):
            return super()._try(update, node, drop_reply)
        call = {"session": f"{self.name}-redis", "node": node, "t0": time.monotonic(), "status": NOT_SENT, "answer": {}}
        words = ["TT.UPDATE", update["key"], update["id"], *words_of(update["edits"])]
        try:
            if not (self._redis and self._redis.node == node):
                self._hang_up()
                self._redis = Redis(self.run.access, node, self.name, self.random.choice(TIMEOUTS))
            call.update(status=NO_ANSWER, connected=self._redis.connected)
            if drop_reply:
                self._redis.send(*words)
                self._hang_up()
            else:
                call.update(answer=dict(zip(("stamp", "position"), self._redis.call(*words), strict=True)), status=OK)
        except RedisError as error:
            call.update(failure(error))
        except OSError:
            self._hang_up()
        self.run.record.add("update", **update, **call, t1=time.monotonic())
        return call["status"]

    def _read_back(self, keys):
        try:
            if self._redis:
                read(self.run.record, self._redis, f"{self.name}-redis", keys)
        except OSError:
            self._hang_up()

    def _hang_up(self):
        if self._redis:
            self._redis.close()
        self._redis = None


def words_of(edits):
    if edits.get("delete"):
        return ["DELETE"]
    return [word for verb, fields in edits.items() for name, value in fields.items() for word in (verb.upper(), name, json.dumps(value))]
