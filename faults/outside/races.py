"""Races of conditional updates, each on a row that nothing else writes, and the check of their verdicts."""
import collections
import concurrent.futures
import contextlib
import itertools
import json
import time

from .clients import TIMEOUTS, Client, row_path
from .connections import Redis, RedisError
from .record import NO_ANSWER, NOT_SENT, OK, UNMET
from .redis_clients import failure

RACERS = 3
VERDICTS = (OK, UNMET)


class Race(Client):
    """In round n the row's label is n, and each racer claims it: if it still is, make it n + 1 and add my own amount of strikes."""

    def __init__(self, run, name):
        super().__init__(run, name, has_session=False)
        self.key = f"viewers:{run.prefix}{name}"
        self.rounds = itertools.count()
        self.racers = [Racer(run, f"{name}-{n}", self.key) for n in range(RACERS)]

    def step(self):
        with concurrent.futures.ThreadPoolExecutor(RACERS) as pool:
            list(pool.map(Racer.race, self.racers, [next(self.rounds)] * RACERS))
        self._look()

    def finish(self):
        time.sleep(4 * self.run.interval)
        while not self._look(final=True):
            time.sleep(0.2)

    def _look(self, **notes):
        call = self.http.call(self.any_node(), row_path(self.key), timeout=2.0)
        is_fresh = call["answer"].get("stale") is False
        if is_fresh:
            row = call["answer"]["row"] or {}
            self.run.record.add("tally", key=self.key, label=row.get("label", 0), strikes=row.get("strikes", 0), t0=call["t0"], **notes)
        return is_fresh


class Racer(Client):
    def __init__(self, run, name, key):
        super().__init__(run, name, has_session=False)
        self.key = key
        self.recent = collections.deque(maxlen=10)

    def race(self, number):
        """Tries until it has a verdict. Then it repeats an earlier claim, whose verdict must have outlasted the faults since."""
        claim = {"id": f"{self.name}-{number}", "key": self.key, "round": number, "amount": self.random.randint(1, 10**6)}
        while self._try(claim, drop_reply=self.chance(0.08)) not in VERDICTS:
            time.sleep(0.1)
        self.recent.append(claim)
        if self.chance(0.5):
            self._try(self.random.choice(self.recent))

    def _try(self, claim, drop_reply=False):
        node, timeout = self.any_node(), self.random.choice(TIMEOUTS[1:])
        if drop_reply or self.chance(0.7):
            edits = {"if": {"label": claim["round"]}, "set": {"label": claim["round"] + 1}, "add": {"strikes": claim["amount"]}}
            call = self.http.call(node, row_path(self.key), json.dumps(edits), timeout, {"Idempotency-Key": claim["id"]}, drop_reply)
        else:
            call = self._by_redis(claim, node, timeout)
        self.run.record.add("claim", **claim, **call)
        return call["status"]

    def _by_redis(self, claim, node, timeout):
        call = {"node": node, "t0": time.monotonic(), "status": NOT_SENT, "answer": {}}
        words = f"IF label {claim['round']} SET label {claim['round'] + 1} ADD strikes {claim['amount']}".split()
        try:
            with contextlib.closing(Redis(self.run.access, node, self.name, timeout)) as redis:
                call["status"] = NO_ANSWER
                call.update(answer=dict(zip(("stamp", "position"), redis.call("TT.UPDATE", self.key, claim["id"], *words))), status=OK)
        except RedisError as error:
            call.update(failure(error))
        except OSError:
            pass
        return {**call, "t1": time.monotonic()}


def conditions(history):
    """A claim has one verdict in all its tries, each round has one winner, and the row holds just what the winners wrote."""
    verdicts, rounds = collections.defaultdict(set), collections.defaultdict(dict)
    for call in history.entries["claim"]:
        rounds[call["key"], call["round"]][call["id"]] = call["amount"]
        if call["status"] in VERDICTS:
            verdicts[call["id"]].add((call["status"], call["answer"].get("stamp"), call["answer"].get("position")))
        elif 400 <= call["status"] <= 500:
            yield f"claim {call['id']} got {call['status']}: {call['answer']}"
        if call["status"] == UNMET and call["answer"].get("stale") is False and (call["answer"]["row"] or {}).get("label", 0) <= call["round"]:
            yield f"claim {call['id']} was unmet, though the row that came with the verdict meets it: {call['answer']}"
    for name, seen in verdicts.items():
        if len(seen) > 1:
            yield f"claim {name} got different verdicts: {sorted(seen, key=str)}"
    won = collections.defaultdict(dict)
    for (key, number), claims in rounds.items():
        winners = [name for name in claims if any(status == OK for status, *_ in verdicts[name])]
        if len(winners) != 1:
            yield f"round {number} of {key} was won by {winners or 'nobody'}"
        won[key][number] = sum(claims[name] for name in winners)
    for tally in history.entries["tally"]:
        amounts = won[tally["key"]]
        label = len(amounts) if tally.get("final") else tally["label"]
        strikes = sum(amount for number, amount in amounts.items() if number < label)
        if (tally["label"], tally["strikes"]) != (label, strikes):
            yield f"{tally['key']} has label {tally['label']} and {tally['strikes']} strikes at {tally['t0']:.3f}, where the verdicts give {label} and {strikes}"
