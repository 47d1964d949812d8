#!/usr/bin/env python3
"""A model of one disk's checkpoint files under wide rows. It prints the disk and the writes that each policy needs.

Sizes are in MiB. The disk holds three copies' worth of a node's 2 GB, loaded as 40 rounds of growth.
"""
import collections
import heapq
import random

FILE, OWN = 64, 2000


class Disk:
    def __init__(self, dead_share, least_dead, apart):
        self.apart = apart
        self.dead_share, self.least_dead = dead_share, least_dead
        self.files, self.active, self.where = [], {}, {}
        self.live = self.size = self.copied = self.written = 0

    def add(self, stream, partition, size):
        file = self.active.get(stream)
        if file is None or file["size"] >= FILE:
            file = self.active[stream] = {"size": 0, "live": 0, "parts": {}, "stream": stream}
            self.files.append(file)
        file["size"] += size
        file["live"] += size
        file["parts"][partition] = file["parts"].get(partition, 0) + size
        self.where.setdefault(partition, {})[id(file)] = file
        self.live += size
        self.size += size

    def drop(self, partition):
        for file in self.where.pop(partition, {}).values():
            size = file["parts"].pop(partition, 0)
            file["live"] -= size
            self.live -= size
            if not file["parts"] and file["size"] >= FILE:
                self.remove(file)

    def remove(self, file):
        self.files = [other for other in self.files if other is not file]
        self.size -= file["size"]

    def compact(self):
        while self.size > self.live + max(self.least_dead, self.dead_share * self.live) + FILE:
            victim = min((file for file in self.files if file["size"] >= FILE), key=lambda file: file["live"] / file["size"])
            self.remove(victim)
            for partition, size in victim["parts"].items():
                del self.where[partition][id(victim)]
                self.live -= size
                self.copied += size
                self.add("copies" if self.apart else victim["stream"], partition, size)


def run(delta, policy, most_deltas, dead_share, apart, partitions=1230, owners=5, periods=24):
    """policy: "own", each partition by its own deltas; "staggered", the same from a random start; "oldest", each owner's oldest base."""
    dice, disk, size = random.Random(1), Disk(dead_share, 1024, "copies" in apart), 3 * OWN / partitions
    for _ in range(40):
        for partition in dice.sample(range(partitions), partitions):
            disk.add("deltas" if "deltas" in apart else "all", partition, size / 40)
    speed = [dice.lognormvariate(0, 0.07) for _ in range(owners)]
    period = [speed[partition % owners] * dice.lognormvariate(0, 0.15) for partition in range(partitions)]
    deltas = [dice.random() * most_deltas if policy == "staggered" else 0 for _ in range(partitions)]
    turns = [collections.deque(range(owner, partitions, owners)) for owner in range(owners)]
    next_at = [dice.random() + 0.5 for _ in range(partitions)]
    due = [(time, partition) for partition, time in enumerate(next_at)]
    heapq.heapify(due)
    most = 0
    while due[0][0] < periods:
        time, partition = heapq.heappop(due)
        if time != next_at[partition]:
            continue
        owner = partition % owners
        base = deltas[partition] + delta >= (1 / 3 if policy == "oldest" else most_deltas)
        if policy == "oldest" and not base and sum(deltas[owner::owners]) > most_deltas / 2 * len(turns[owner]):
            heapq.heappush(due, (time, partition))
            base, partition = True, turns[owner][0]
        next_at[partition] = time + period[partition] * dice.uniform(0.95, 1.05)
        heapq.heappush(due, (next_at[partition], partition))
        if base:
            disk.drop(partition)
            turns[owner].remove(partition)
            turns[owner].append(partition)
        deltas[partition] = 0 if base else deltas[partition] + delta
        disk.add("deltas" if "deltas" in apart and not base else "all", partition, size if base else delta * size)
        disk.written += size if base else delta * size
        most = max(most, disk.size)
        disk.compact()
    return f"{most / OWN:5.2f} {disk.written / 3 / OWN / periods:5.2f} {disk.copied / 3 / OWN / periods:5.2f}"


print("delta policy     deltas  dead files apart for | most disk; written and copied in a period")
for delta in (0.14, 0.03):
    for policy, dead, apart in (("own", 1 / 4, ""), ("staggered", 1 / 4, ""), ("oldest", 1 / 4, ""), ("staggered", 1 / 8, ""), ("staggered", 1 / 8, "copies"),
                                ("staggered", 1 / 8, "deltas"), ("oldest", 1 / 8, "deltas"), ("staggered", 1 / 8, "deltas copies")):
        print(f"{delta:5.2f} {policy:10} {1 / 3:6.2f} {dead:5.3f} {apart:15} |", run(delta, policy, 1 / 3, dead, apart, periods=round(6 / delta)))
