"""One check for each promise. Each yields a sentence for every violation in a History."""
import collections
import math

from . import model
from .high_water import HighWater
from .history import epoch_of
from .record import OK

# P7 says "about a second".
LEASE = 1.2


def saved(history):
    """P1: the final rows lack nothing that was acknowledged, and no stream falls back."""
    for read, key, got, expected in wrong_final_rows(history):
        if lacks_something(got, expected):
            yield f"{describe(read)} has lost writes: {difference(key, got, expected)}"
    for call in conflicts(history):
        if call["answer"]["next_offset"] < history.batch_by_id[call["batches"][0]].content["offset"]:
            yield f"{describe(call)} finds its stream short of what was acknowledged: {call['answer']}"


def once(history):
    """P2: the final rows hold nothing but the acknowledged writes, and a retry gets the first answer."""
    for read, key, got, expected in wrong_final_rows(history):
        if not lacks_something(got, expected):
            yield f"{describe(read)} has doubled, refused or misplaced writes: {difference(key, got, expected)}"
    places = {}
    for update in history.updates:
        name = update.content["id"]
        # Only HTTP's answer states the key's lifetime.
        lifetimes = {ack["answer"].get("key_lifetime_s") for ack in update.acks} - {None}
        rest = [{**ack["answer"], "key_lifetime_s": None} for ack in update.acks]
        if len(lifetimes) > 1 or any(answer != rest[0] for answer in rest):
            yield f"update {name} got different answers: {[ack['answer'] for ack in update.acks]}"
        if (other := places.setdefault((update.content["key"], update.place), name)) != name:
            yield f"updates {other} and {name} both got stamp and position {update.place}"
    for call in history.entries["send"]:
        if call["forged"] and call["status"] == OK:
            yield f"{describe(call)} left a gap, and was acknowledged"
    for call in conflicts(history):
        if call["answer"]["next_offset"] >= history.batch_by_id[call["batches"][0]].content["offset"]:
            yield f"{describe(call)} is a true resend, and was called a conflict: {call['answer']}"


def whole(history):
    """P3: all rows of a read are the model's at the epoch that it names, so two reads at one epoch agree too."""
    for read in sorted(history.judged_reads, key=lambda read: read["epoch"]):
        for key, got in zip(read["keys"], read["rows"]):
            if got != (expected := history.row(key, read["epoch"])):
                yield f"{describe(read)}: {difference(key, got, expected)}"
                break


def session(history):
    """P4: no read is behind what its session has read or written, or what was acknowledged before it connected."""
    reached = collections.defaultdict(int)
    stamps = collections.defaultdict(int)
    acks = [call for call in history.entries["update"] + history.entries["send"] if call["status"] == OK]
    for call in sorted(history.reads + acks, key=lambda call: call["t0"]):
        name = call["session"]
        if name is None:
            continue
        if call["op"] == "update":
            stamps[name, call["key"]] = max(stamps[name, call["key"]], epoch_of(call))
        elif call["op"] == "send":
            reached[name] = max(reached[name], epoch_of(call))
        else:
            needed = max(reached[name], needed_since_connecting(history, call), *(stamps.get((name, key), 0) for key in call["keys"]))
            if is_behind(history, call, needed):
                yield f"{describe(call)} is behind epoch {needed}, which its session needs"
            reached[name] = max(reached[name], call["epoch"] or 0)


def needed_since_connecting(history, read):
    """While epochs are late, a new Redis connection waits only three intervals for updates of rows that it does not read."""
    connected = read.get("connected", -math.inf)
    if not read["stale"] or read["t1"] < connected + 3 * history.start["interval"]:
        return history.acknowledged.before(connected)
    return max(history.committed.before(connected), *(history.stamped_by_key[key].before(connected) for key in read["keys"]))


def next_batch(history):
    """P5: an event, or an update of the same key, that is first sent after an update's acknowledgement comes after it."""
    for batch in history.batches:
        if batch.epoch < (stamp := history.stamped.before(batch.sent)):
            yield f"batch {batch.content['id']} ran in epoch {batch.epoch}, though sent after stamp {stamp} was acknowledged"
    by_key = collections.defaultdict(list)
    for update in history.updates:
        by_key[update.content["key"]].append(update)
    for key, updates in by_key.items():
        placed = HighWater(((update.acked, update.place) for update in updates), lowest=(-1, -1))
        for update in updates:
            if update.place <= (earlier := placed.before(update.sent)):
                yield f"update {update.content['id']} of {key} is at {update.place}, though sent after the one at {earlier}"


def fresh(history):
    """P6: a read that is not marked stale holds whatever was acknowledged two intervals before it was sent."""
    for read in history.reads:
        needed = history.acknowledged.before(read["t0"] - 2 * history.start["interval"])
        if not read["stale"] and is_behind(history, read, needed):
            yield f"{describe(read)} is not marked stale, and lacks epoch {needed}"


def majority(history):
    """P7: once its lease has run out, a node that is cut off acknowledges no new write."""
    for cut, call in tries_while_cut_off(history):
        if call["status"] == OK:
            yield f"{describe(call)} was acknowledged {call['t1'] - cut['t0']:.1f} s after its node was cut off"


def recovery(history):
    """With the faults healed, the cluster is whole again by itself and answers everything. It never blames a sound request."""
    for entry in history.entries["stuck"]:
        yield entry["what"]
    if history.in_doubt:
        yield f"{len(history.in_doubt)} writes never got an answer"
    if not (history.final_reads and history.updates and history.batches):
        yield "the record lacks a final read, an acknowledged update or an acknowledged batch"
    for call in history.entries["read"] + history.entries["update"] + history.entries["send"]:
        if 400 <= call["status"] <= 500 and not (call["op"] == "send" and (call["status"] == 409 or "uncompared_from" in call["answer"])):
            yield f"{describe(call)} got {call['status']}: {call['answer']}"


CHECKS = {"P1": saved, "P2": once, "P3": whole, "P4": session, "P5": next_batch, "P6": fresh, "P7": majority,
          "recovery": recovery}


def tries_while_cut_off(history):
    for cut in history.entries["cut"]:
        for write in history.updates + history.batches + history.refused + history.in_doubt:
            if cut["t0"] + LEASE < write.sent < cut["t1"]:
                yield from ((cut, call) for call in write.tries if call["node"] in cut["nodes"] and call["t1"] < cut["t1"])


def ages_of_old_reads(history):
    """Of each unmarked read that lacks an event sent over two intervals before it. No verdict: the event may have been on its way."""
    # Negated twice, this finds the first sending among the batches of later epochs.
    sendings = HighWater(((-batch.earliest, -ack["t0"]) for batch in history.batches for ack in batch.acks), lowest=-math.inf)
    ages = (read["t0"] + sendings.before(-read["epoch"]) for read in history.judged_reads if not read["stale"])
    return [age for age in ages if age > 2 * history.start["interval"]]


def is_behind(history, read, needed):
    """A plain Redis read names no epoch, so it passes if its row is that of any epoch that it could have read."""
    if read["epoch"] is not None:
        return read["epoch"] < needed
    return not history.in_doubt and read["rows"][0] not in history.rows_between(read["keys"][0], needed, math.inf)


def conflicts(history):
    return (call for call in history.entries["send"] if call["status"] == 409 and not call["forged"])


def wrong_final_rows(history):
    for read in () if history.in_doubt else history.final_reads:
        for key, got in zip(read["keys"], read["rows"]):
            if got != (expected := history.row(key, math.inf)):
                yield read, key, got, expected


def lacks_something(got, expected):
    if got is None or expected is None:
        return got is None
    return any(got[n] < expected[n] for n in range(len(model.COUNTERS)))


def difference(key, got, expected):
    if got is None or expected is None:
        return f"{key} is {got}, not {expected}"
    fields = zip(model.FIELDS[model.table_of(key)], got, expected)
    return f"{key} has " + ", ".join(f"{name} {mine} for {right}" for name, mine, right in fields if mine != right)


def describe(call):
    what = f"read of epoch {call.get('epoch')}" if call["op"] == "read" else f"{call['op']} {call.get('id') or call['batches']}"
    return f"{what} by {call['session']} through {call['node']} at {call['t0']:.3f}"
