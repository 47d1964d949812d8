"""The check of answers to events at offsets that are taken."""
from collections.abc import Iterator
from typing import Any

from .history import History
from .promises import describe
from .record import OK, changed_nothing


def overlaps(history: History) -> Iterator[str]:
    """A 422 names only events of its own post that a try which was cut otherwise had carried. Other events at taken offsets never get a 2xx."""
    for call in filter(is_uncompared, history.entries["send"]):
        first, end = call["answer"]["uncompared_from"], call["answer"]["uncompared_to"]
        carried = set()
        for batch in map(history.batch_by_id.get, call["batches"]):
            if any(other["batches"] != call["batches"] for other in may_have_committed(batch.tries, call["t1"])):
                carried.update(range(batch.content["offset"], batch.content["offset"] + len(batch.content["events"])))
        if not set(range(first, end)) <= carried or first >= end:
            yield f"{describe(call)} was told that offsets {first} to {end} were taken, though no try that was cut otherwise had carried them"
    for call in history.entries["impostor"]:
        if 200 <= call["status"] < 300:
            yield f"other events at offset {call['offset']} of {call['stream']} got {call['status']} through {call['node']} at {call['t0']:.3f}"


def may_have_committed(tries: list[dict[str, Any]], before: float) -> list[dict[str, Any]]:
    """Which tries of a batch may have taken its offsets by that time. None did that began after the batch was acknowledged."""
    taken_by = min([before, *(call["t1"] for call in tries if call["status"] == OK)])
    return [call for call in tries if call["t0"] < taken_by and not changed_nothing(call["status"]) and not is_uncompared(call)]


def is_uncompared(call: dict[str, Any]) -> bool:
    return "uncompared_from" in call["answer"]
