"""The check of answers to events at offsets that are taken."""
from collections.abc import Iterator
from typing import Any

from .history import History
from .promises import describe
from .record import OK


def overlaps(history: History) -> Iterator[str]:
    """A 208 names only events of its own post that another try had carried. Other events at taken offsets never get 200."""
    for call in filter(is_uncompared, history.entries["send"]):
        first, end = call["answer"]["uncompared_from"], call["answer"]["uncompared_to"]
        carried = set()
        for batch in map(history.batch_by_id.get, call["batches"]):
            if any(other is not call and other["t0"] < call["t1"] for other in batch.tries):
                carried.update(range(batch.content["offset"], batch.content["offset"] + len(batch.content["events"])))
        # A port's own tries are not in the record, but it takes an overlap with those for its own.
        if not set(range(first, end)) <= carried or first >= end:
            yield f"{describe(call)} was told that offsets {first} to {end} were taken, though no other try had carried them"
    for call in history.entries["impostor"]:
        if call["status"] == OK and not is_uncompared(call):
            yield f"other events at offset {call['offset']} of {call['stream']} got 200 through {call['node']} at {call['t0']:.3f}"


def is_uncompared(call: dict[str, Any]) -> bool:
    return "uncompared_from" in call["answer"]
