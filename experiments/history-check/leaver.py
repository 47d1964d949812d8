#!/usr/bin/env python3
"""leaver.py SECONDS: one node after another is cut off from its peers, while a Redis pool goes on reading there and updates elsewhere."""
import collections
import itertools
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.append(os.path.dirname(os.path.abspath(__file__)) + "/../../bugs/lib/history")
from check import Floor
from cluster import Cluster, Redis, now

KEYS = [f"cells:k{i}" for i in range(10)]
ids = itertools.count()


def connect(node: int, account: str) -> Redis:
    redis = cluster.redis(node, account)
    redis("CLIENT", "SETNAME", next(ids))
    redis("TT.GET", "cells:none")
    return redis


def read(redis: Redis, key: str, burst: int, until: int) -> list[tuple[str, int, int, int]]:
    """A burst makes the row hot. Returns the key, start, end and epoch of each answer."""
    answers = []
    while (start := now()) < until:
        for _ in range(burst):
            redis.send("TT.GET", key)
        replies = [redis.reply() for _ in range(burst)]
        answers += [(key, start, now(), reply[0]) for reply in replies if isinstance(reply, list)]
        time.sleep(.02)
    return answers


def update(redis: Redis, key: str) -> Floor:
    reply = redis("TT.UPDATE", key, next(ids), "ADD", "u0", 1)
    return Floor([(now(), reply[0], key)] if isinstance(reply, list) else [])


def stream(redis: Redis) -> list[bool]:
    """Sends updates without waiting. Returns whether each took effect after the one before it of the same row."""
    rows = list(range(6)) * 20
    for row in rows:
        redis.send("TT.UPDATE", f"regs:{row}", next(ids), "ADD", "u0", 1)
        time.sleep(.008)
    places = collections.defaultdict(list)
    for row in rows:
        if isinstance(reply := redis.reply(), list):
            places[row].append(reply)
    return [x < y for answers in places.values() for x, y in itertools.pairwise(answers)]


def post(node: int) -> None:
    """With one of the leaver's senders missing, no commit waits for its lease."""
    cluster.http(node, f"/v1/sources/ops/events?stream=s{next(ids)}&offset=0", {"cell": "posted", "id": "posted"})


def strike(victim: int, how: str) -> collections.Counter[str]:
    rest = [node for node in cluster.nodes if node != victim]
    other = random.choice(rest)
    watched = [(victim, "a", key, 1) for key in KEYS] + [(other, "a", f"cells:idle{i}", 1) for i in range(2)]
    watched += [(node, "ro", KEYS[0], 8) for node in (victim, other)]
    opening = [pool.submit(connect, node, account) for node, account, *_ in watched + [(other, "a")] * (len(KEYS) + 1)]
    connections = iter([one.result() for one in opening])
    time.sleep(random.random() / 2)
    readers = [pool.submit(read, next(connections), key, burst, now() + 1_800_000_000) for _, _, key, burst in watched]
    order = pool.submit(stream, next(connections))
    pool.map(post, [victim] * 12)
    time.sleep(.3)
    hosts = cluster.cut([(node, victim) for node in rest], how)
    saved = {key: pool.submit(update, next(connections), key) for key in KEYS}
    time.sleep(1.5)
    cluster.heal(hosts)
    answers = [answer for reader in readers for answer in reader.result()]
    shown = Floor([(end, epoch, key) for key, _, end, epoch in answers])
    return collections.Counter({
        "cuts": 1, "reads": len(answers), "pairs of updates": len(order.result()),
        "WRONG: lacks an update": sum(epoch < saved[key].result().before(start)[0] for key, start, _, epoch in
                                      (answer for reader in readers[:len(KEYS)] for answer in reader.result())),
        "WRONG: goes back": sum(epoch < shown.before(start)[0] for _, start, _, epoch in answers),
        "WRONG: out of order": order.result().count(False)})


total: collections.Counter[str] = collections.Counter()
with Cluster(5, ["--worker-priority", "normal"]) as cluster, ThreadPoolExecutor(80) as pool:
    end = time.monotonic() + int(sys.argv[1])
    for victim, how in zip(itertools.cycle(cluster.nodes), itertools.cycle(["reject with tcp reset"] * 2 + ["drop"])):
        if time.monotonic() > end:
            break
        cluster.wait_healthy(4)
        role = "controller" if cluster.controller() == victim else "member"
        counts = strike(victim, how)
        total += counts
        print(victim, role, how, dict(+counts), flush=True)
print(dict(total))
sys.exit(any(name.startswith("WRONG") for name in total))
