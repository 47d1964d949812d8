"""Finds the epoch of each batch, and replays the model.

The answer to a resend names an epoch that holds the batch, not always the one that took it. So each batch ends with an event
that writes its end offset to a mark row. Reads of the marks pin most batches to one epoch. Where some epochs were never
read, the few placements that remain are tried until one explains every read.
"""
import bisect
import collections
import itertools
import math

from . import model

MARK = model.FIELDS["viewers"].index("last_ts")
MOST_PLACEMENTS = 20_000


def narrow_by_marks(batches, reads):
    """Tightens each batch's `earliest` and `epoch`. Reads that contradict the acknowledgements are left for P3 to find."""
    marks = collections.defaultdict(dict)
    for read in reads:
        for key, row in zip(read["keys"], read["rows"]):
            if model.table_of(key) == "viewers":
                marks[key][read["epoch"]] = row[MARK] if row else 0
    by_stream = collections.defaultdict(list)
    for batch in batches:
        by_stream[batch.content["stream"]].append(batch)
    for stream, its_batches in by_stream.items():
        seen = sorted(marks["viewers:" + stream].items())
        for batch in its_batches:
            first = bisect.bisect_right(seen, batch.content["offset"], key=lambda pair: pair[1])
            if first < len(seen):
                batch.epoch = min(batch.epoch, seen[first][0])
            if first > 0:
                batch.earliest = max(batch.earliest, seen[first - 1][0] + 1)


def replay(start, updates, batches, reads):
    """Yields (epoch, key, row) for every change, in order, and leaves each batch's `epoch` where the reads put it."""
    ends = sorted({read["epoch"] for read in reads if len(read["keys"]) == len(start["keys"])}) + [math.inf]
    stretches = [([], [], []) for _ in ends]
    for kind, items in enumerate((updates, batches, reads)):
        for item in items:
            stretches[bisect.bisect_left(ends, item["epoch"] if items is reads else item.epoch)][kind].append(item)
    job, explained = model.Tidewater(start["model_size"]), True
    for stretch in stretches:
        # After one stretch has gone wrong, no placement can explain the later ones.
        explained = explained and place(job, *stretch)
        yield from run(job, *stretch[:2])


def place(job, updates, batches, reads):
    batches.sort(key=lambda batch: (batch.content["stream"], batch.content["offset"]))
    latest = [batch.epoch for batch in batches]
    earlier = {n: range(batch.earliest, batch.epoch) for n, batch in enumerate(batches) if batch.earliest < batch.epoch}
    placements = (dict(zip(moved, epochs)) for count in range(len(earlier) + 1)
                  for moved in itertools.combinations(earlier, count) for epochs in itertools.product(*map(earlier.get, moved)))
    for placement in itertools.islice(placements, MOST_PLACEMENTS):
        for n, batch in enumerate(batches):
            batch.epoch = placement.get(n, latest[n])
        in_order = all(a.epoch <= b.epoch for a, b in itertools.pairwise(batches) if a.content["stream"] == b.content["stream"])
        if in_order and explains(job.copy(), updates, batches, reads):
            return True
    for batch, epoch in zip(batches, latest):
        batch.epoch = epoch
    return False


def explains(job, updates, batches, reads):
    rows = {key: model.packed(key, row) for key, row in job.rows.items()}
    changes = collections.deque(run(job, updates, batches))
    for read in sorted(reads, key=lambda read: read["epoch"]):
        while changes and changes[0][0] <= read["epoch"]:
            _, key, row = changes.popleft()
            rows[key] = row
        if read["rows"] != [rows.get(key) for key in read["keys"]]:
            return False
    return True


def run(job, updates, batches):
    """An epoch takes the updates stamped up to it, in log order (R6), and then events by stream and offset (R4)."""
    steps = [(write.epoch, 0, write.place, write.content) for write in updates]
    steps += [(write.epoch, 1, (write.content["stream"], write.content["offset"]), write.content) for write in batches]
    for epoch, its_steps in itertools.groupby(sorted(steps, key=lambda step: step[:3]), lambda step: step[0]):
        for *_, content in its_steps:
            if content["op"] == "update":
                job.update(content["key"], content["edits"])
            for event in content.get("events", ()):
                job.event(*event)
        for key in job.touched:
            yield epoch, key, model.packed(key, job.rows.get(key))
        job.touched.clear()
