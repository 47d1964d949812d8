"""Shows that the checks of standbys, conditional updates and pools can fail."""
import unittest

from outside import promises
from outside.record import NO_ANSWER, OK, UNMET
from outside.report import FEATURE_CHECKS
from test_promises import BEFORE_UPDATES, call, judges, read, rows, true_record

WON = {"stamp": 3, "position": 0}


def claim(name, number, amount, status, answer=None):
    return call("claim", 2, answer, status, id=name, key="viewers:lot", round=number, amount=amount)


def tally(label, strikes, **notes):
    return {"op": "tally", "key": "viewers:lot", "label": label, "strikes": strikes, "t0": 5, **notes}


def full_record():
    record = true_record() | {
        "a lost": claim("a0", 0, 1, NO_ANSWER),
        "a wins": claim("a0", 0, 1, OK, WON),
        "a again": claim("a0", 0, 1, OK, WON),
        "b loses": claim("b0", 0, 10, UNMET, {"epoch": 3, "stale": False, "row": {"label": 1}}),
        "b again": claim("b0", 0, 10, UNMET),
        "first tally": tally(1, 1),
        "a loses": claim("a1", 1, 100, UNMET),
        "b wins": claim("b1", 1, 1000, OK, {"stamp": 4, "position": 0}),
        "last tally": tally(2, 1001, final=True),
        "pooled read": read(3.2, 4, rows(), pool="p"),
        "standby read": read(3.2, 4, rows(), without="b"),
    }
    record["label"]["pool"] = "p"
    return record


violated, doctored = judges(promises.CHECKS | FEATURE_CHECKS, full_record)


class FeaturesTest(unittest.TestCase):
    def test_the_true_record_passes(self):
        self.assertEqual(violated(full_record()), set())

    def test_a_read_that_fails_while_one_node_is_stopped(self):
        self.assertEqual(doctored("standby read", status=503), {"standbys"})

    def test_a_standby_that_shows_part_of_an_epoch(self):
        self.assertEqual(doctored("standby read", rows=BEFORE_UPDATES + rows()[1:]), {"P3"})

    def test_a_retry_with_another_verdict(self):
        self.assertEqual(doctored("a again", status=UNMET, answer={}), {"conditions"})
        self.assertEqual(doctored("a again", answer=WON | {"stamp": 4}), {"conditions"})

    def test_two_winners_of_one_race(self):
        record = full_record() | {"a loses": claim("a1", 1, 100, OK, {"stamp": 4, "position": 1}), "last tally": tally(2, 1101, final=True)}
        self.assertEqual(violated(record), {"conditions"})

    def test_a_race_that_nobody_wins(self):
        record = full_record() | {"b wins": claim("b1", 1, 1000, UNMET), "last tally": tally(2, 1, final=True)}
        self.assertEqual(violated(record), {"conditions"})

    def test_a_row_that_holds_a_losers_edits(self):
        self.assertEqual(doctored("first tally", strikes=10), {"conditions"})

    def test_a_final_row_that_lacks_a_winner(self):
        self.assertEqual(doctored("last tally", label=1, strikes=1), {"conditions"})

    def test_an_unmet_claim_whose_row_meets_it(self):
        self.assertEqual(doctored("b loses", answer={"epoch": 3, "stale": False, "row": None}), {"conditions"})

    def test_a_pool_that_misses_its_own_update(self):
        self.assertEqual(doctored("new", **read(2.6, 1, BEFORE_UPDATES, pool="p")), {"pools"})
        self.assertEqual(doctored("new", **read(2.6, None, BEFORE_UPDATES, pool="p")), {"pools"})
        self.assertEqual(doctored("new", **read(2.6, 1, BEFORE_UPDATES, pool="p", stale=True)), {"pools"})

    def test_a_pool_whose_epochs_go_backward(self):
        self.assertEqual(doctored("new", **read(3.4, 3, rows(dropped=0)[:1], pool="p")), {"pools"})
