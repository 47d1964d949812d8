"""Shows that each check can fail: a small true record passes, and each doctored copy of it is caught."""
import unittest

from outside import model
from outside.history import History
from outside.promises import CHECKS, ages_of_old_reads
from outside.record import NO_ANSWER, OK
from outside.replay import MARK

KEYS = ["viewers:ann", "videos:cats", "viewers:s"]


def rows(**changes):
    """The rows at epoch 4, worked out from the job's description, with any changes to the viewer's."""
    blank = dict.fromkeys(model.FIELDS["viewers"], 0) | {"banned": False, "blocked": False, "model": [0.0]}
    ann = blank | {"watches": 1, "watch_ms": 800, "watch_avg": 100, "abuse_score": 10, "last_ts": 7, "last_video": "cats",
                   "model": [100.0], "strikes": 5, "label": 2, "banned": True, "dropped": 1} | changes
    cats = blank | {"watches": 1, "watch_ms": 800, "views": 2}
    mark = blank | {"views": 2, "last_ts": 4, "last_video": "cats"}
    return [model.packed(key, row) for key, row in zip(KEYS, (ann, cats, mark))]


def call(op, t0, answer=None, status=OK, session=None, **fields):
    return {"op": op, "t0": t0, "t1": t0 + 0.1, "status": status, "answer": answer or {}, "session": session, "node": "a", **fields}


def batch(name, offset, event):
    return {"op": "batch", "id": name, "stream": "s", "offset": offset, "events": [event, ["s", "cats", "view", 0, offset + 2]]}


def update(name, t0, edits, answer=None, **fields):
    return call("update", t0, answer, id=name, key="viewers:ann", edits=edits, **fields)


def read(t0, epoch, its_rows, **fields):
    return call("read", t0, **{"keys": KEYS[:len(its_rows)], "epoch": epoch, "stale": False, "rows": its_rows, **fields})


BEFORE_UPDATES = rows(strikes=0, label=0, banned=False, dropped=0)[:1]
BAN = {"set": {"banned": True, "label": 1}, "add": {"strikes": 5}}


def true_record():
    return {
        "start": {"op": "start", "interval": 0.5, "model_size": 1, "keys": KEYS},
        "watch": batch("watch", 0, ["ann", "cats", "watch", 800, 7]),
        "watch lost": call("send", 0, status=NO_ANSWER, batches=["watch"], forged=False),
        # Epoch 1 took the batch. The resend's answer names a later one.
        "watch resent": call("send", 1, {"epoch": 2, "next_offset": 2}, batches=["watch"], forged=False),
        "early read": read(1.5, 1, BEFORE_UPDATES),
        "ban": update("ban", 2, BAN, {"stamp": 3, "position": 0}, session="moderator"),
        "ban again": update("ban", 2.2, BAN, {"stamp": 3, "position": 0}),
        "label": update("label", 2.4, {"set": {"label": 2}}, {"stamp": 3, "position": 1}),
        "refused": update("refused", 2.5, {"add": {"strikes": 100}}, status=503),
        "like": batch("like", 2, ["ann", "cats", "like", 0, 8]),
        "like sent": call("send", 3, {"epoch": 4, "next_offset": 4}, batches=["like"], forged=False),
        "stale read": read(5, 1, BEFORE_UPDATES, stale=True),
        "final": read(9, 4, rows(), final=True),
    }


def judges(checks, make_record):
    """Two functions that name the checks which fail: on a given record, and on the true one with one entry changed."""
    def violated(record):
        history = History(record.values())
        return {name for name, check in checks.items() if any(check(history))}

    def doctored(name, **changes):
        record = make_record()
        record[name] = record.get(name, {}) | changes
        return violated(record)

    return violated, doctored


violated, doctored = judges(CHECKS, true_record)


class PromisesTest(unittest.TestCase):
    def test_the_true_record_passes(self):
        self.assertEqual(violated(true_record()), set())

    def test_crc32c_gives_the_standard_check_value(self):
        self.assertEqual(model.crc32c("123456789"), 0xE3069283)

    def test_a_lost_update(self):
        self.assertIn("P1", doctored("final", rows=rows(strikes=0)))

    def test_a_stream_that_fell_back(self):
        self.assertEqual(doctored("new", **call("send", 2.9, {"next_offset": 0}, 409, batches=["like"], forged=False)), {"P1"})

    def test_a_doubled_update(self):
        self.assertIn("P2", doctored("final", rows=rows(strikes=10)))

    def test_a_doubled_event(self):
        self.assertIn("P2", doctored("final", rows=rows(dropped=2)))

    def test_a_refused_update_that_was_applied(self):
        self.assertIn("P2", doctored("final", rows=rows(strikes=105)))

    def test_a_retry_with_another_answer(self):
        self.assertEqual(doctored("ban again", answer={"stamp": 3, "position": 2}), {"P2"})
        self.assertEqual(doctored("ban again", answer={"stamp": 3, "position": 0, "key_lifetime_s": 700}), set())

    def test_a_read_of_part_of_an_epoch(self):
        self.assertEqual(doctored("new", **read(3.2, 4, BEFORE_UPDATES + rows()[1:2])), {"P3"})

    def test_two_reads_that_disagree_at_one_epoch(self):
        self.assertEqual(doctored("stale read", rows=[None]), {"P3"})

    def test_a_session_that_misses_its_own_update(self):
        self.assertEqual(doctored("stale read", session="moderator"), {"P4"})

    def test_a_session_that_goes_backward(self):
        record = true_record()
        record["newer read"] = read(4, 4, rows(), session="reader")
        record["stale read"]["session"] = "reader"
        self.assertEqual(violated(record), {"P4"})

    def test_a_new_redis_connection_that_misses_an_update(self):
        self.assertEqual(doctored("new", **read(2.7, None, BEFORE_UPDATES, session="redis", connected=2.6)), {"P4"})

    def test_a_stale_read_of_a_new_redis_connection_lacks_only_updates_of_other_rows(self):
        def stale(t0, epoch, key, row, waited=1.6):
            return doctored("new", **read(t0, epoch, [row], t1=t0 + waited, keys=[key], session="redis", connected=t0, stale=True))

        mark = model.packed(KEYS[2], dict(zip(model.FIELDS["viewers"], rows()[2])) | {"views": 1, "last_ts": 2})
        self.assertEqual(stale(2.6, 2, KEYS[2], mark), set())
        self.assertEqual(stale(2.6, 2, KEYS[2], mark, waited=0.1), {"P4"})
        self.assertEqual(stale(2.6, 2, KEYS[0], BEFORE_UPDATES[0]), {"P4"})
        self.assertEqual(stale(3.2, 3, KEYS[2], mark), {"P4"})

    def test_a_later_event_that_ran_before_an_update(self):
        self.assertIn("P5", doctored("like sent", answer={"epoch": 2, "next_offset": 4}))

    def test_updates_out_of_real_time_order(self):
        self.assertEqual(doctored("label", t0=1.7, t1=1.8), {"P5"})

    def test_an_old_read_that_is_not_marked_stale(self):
        self.assertEqual(doctored("stale read", stale=False), {"P6"})

    def test_an_unmarked_read_is_held_to_two_intervals_from_an_acknowledgement(self):
        self.assertEqual(doctored("new", **read(3.09, 1, BEFORE_UPDATES)), set())
        self.assertEqual(doctored("new", **read(3.11, 1, BEFORE_UPDATES)), {"P6"})

    def test_an_unmarked_read_that_lacks_an_event_is_timed_from_its_sending(self):
        def ages(t0, **fields):
            record = true_record() | {"new": read(t0, 3, [mark], keys=KEYS[2:], **fields)}
            return [round(age, 3) for age in ages_of_old_reads(History(record.values()))]

        mark = list(rows()[2])
        mark[MARK] = 2
        self.assertEqual(ages(3.99), [])
        self.assertEqual(ages(4.053), [1.053])
        self.assertEqual(ages(4.053, stale=True), [])

    def test_a_write_that_a_cut_off_node_acknowledged(self):
        self.assertEqual(doctored("new", op="cut", nodes=["a"], t0=1.1, t1=2.6), {"P7"})

    def test_a_write_that_never_got_an_answer(self):
        self.assertEqual(doctored("refused", status=504), {"recovery"})
