"""The check of answers to events at offsets that are taken."""
from collections.abc import Iterator
from typing import Any

from .history import History
from .promises import describe
from .record import changed_nothing

# A fault is recorded shortly before or after it strikes.
FAULT_SLACK = 1


def overlaps(history: History) -> Iterator[str]:
    """A 422 names only events of its own post that another try had carried. Other events at taken offsets never get a 2xx."""
    for call in filter(is_uncompared, history.entries["send"]):
        repeated = may_be_repeated_by_its_port(history, call)
        first, end = call["answer"]["uncompared_from"], call["answer"]["uncompared_to"]
        carried = set()
        for batch in map(history.batch_by_id.get, call["batches"]):
            if repeated or any(other is not call and other["t0"] < call["t1"] and not changed_nothing(other["status"]) for other in batch.tries):
                carried.update(range(batch.content["offset"], batch.content["offset"] + len(batch.content["events"])))
        if not set(range(first, end)) <= carried or first >= end:
            yield f"{describe(call)} was told that offsets {first} to {end} were taken, though no other try had carried them"
    for call in history.entries["impostor"]:
        if 200 <= call["status"] < 300:
            yield f"other events at offset {call['offset']} of {call['stream']} got {call['status']} through {call['node']} at {call['t0']:.3f}"


def may_be_repeated_by_its_port(history: History, call: dict[str, Any]) -> bool:
    """A port tries again when a node fails, or has not answered in three intervals. Those tries are not in the record."""
    return (call["t1"] - call["t0"] > 3 * history.start["interval"]
            or any(call["t0"] - FAULT_SLACK < fault["t"] < call["t1"] + FAULT_SLACK for fault in history.entries["fault"]))


def is_uncompared(call: dict[str, Any]) -> bool:
    return "uncompared_from" in call["answer"]
