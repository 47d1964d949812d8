"""The probe job's timers, one for each entry of a book, and their check. java/probe/Bells.java sets them."""
import bisect

DELAY_MILLIS = 1750


def keys_of(books):
    return [f"rung:{book}" for book in books]


def packed(books, row_of):
    """For each book, how many of its timers have rung, and the sum of their numbers."""
    rows = (row_of(key) or {} for key in keys_of(books))
    return {book: [row.get("count", 0), row.get("numbers", 0)] for book, row in zip(books, rows)}


def timers(history):
    """Each timer rings once, in the first epoch whose batch time has reached it, and also if it was pending in a backup."""
    ledger = history.ledger
    audits = [audit for audit in ledger.audits if "rung" in audit]
    for read in audits + history.entries["restored"]:
        where = f"epoch {read['epoch']}" if "epoch" in read else "the restored cluster"
        for name, (count, numbers) in read.get("rung", {}).items():
            posted = read["books"][name][0]
            if numbers != count * (count + 1) // 2:
                yield f"in {where}, the {count} timers of book {name} that have rung are not its first, once each"
            elif count > posted or ("epoch" not in read and count < posted):
                yield f"in {where}, {count} timers of book {name} have rung for {posted} entries"
    timed = [audit for audit in audits if audit["epoch"] in ledger.batch_times]
    times = [ledger.batch_times[audit["epoch"]] for audit in timed]
    for audit, time in zip(timed, times):
        # What the read before this place holds is due, and what the read at this place lacks is not.
        place = bisect.bisect_right(times, time - DELAY_MILLIS)
        for name, (count, _) in audit["rung"].items():
            least, most = timed[place - 1]["books"][name][0] if place else 0, timed[place]["books"][name][0]
            if not least <= count <= most:
                yield f"in epoch {audit['epoch']}, {count} timers of book {name} have rung, where {least} to {most} are due"
