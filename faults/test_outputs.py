"""Shows that the check of outputs can fail: a true record passes, and each doctored copy is caught."""
import unittest

import test_probe
from outside.report import CHECKS
from test_probe import B11, K11
from test_promises import call, judges

FIRST = [[10, "accounts", "b-0", 0, 1, 2], [10, "recent", "b-0", 0, 1, 1], [10, "accounts", "k-0", 0, 1, 7]]
SECOND = [[11, "accounts", "b-0", 1, 2, B11.chain], [11, "recent", "b-0", 1, 2, 2], [11, "accounts", "k-0", 1, 2, K11.chain]]
EXPIRY = [16, "recent", "b-0", 2, 0, 0]


def true_record():
    pages = {"first": (10, FIRST), "second": (11, SECOND), "last": (20, [EXPIRY])}
    return test_probe.true_record() | {name: call("follow", epoch, follower="f", epoch=epoch, missed=None, changes=changes)
                                       for name, (epoch, changes) in pages.items()}


violated, doctored = judges(CHECKS, true_record)


class OutputsTest(unittest.TestCase):
    def test_the_true_record_passes(self):
        self.assertEqual(violated(true_record()), set())

    def test_a_last_change_that_is_lost(self):
        self.assertEqual(doctored("second", changes=SECOND[:2]), {"outputs"})

    def test_an_expiry_that_comes_twice(self):
        self.assertEqual(doctored("last", changes=[EXPIRY, EXPIRY]), {"outputs"})

    def test_a_change_of_an_epoch_that_was_said_to_be_complete(self):
        self.assertEqual(doctored("second", epoch=16), {"outputs"})

    def test_a_change_under_another_epoch_than_its_own(self):
        self.assertEqual(doctored("second", epoch=12, changes=[[12, *change[1:]] for change in SECOND]), {"outputs"})

    def test_a_change_that_holds_other_values_than_the_row(self):
        self.assertEqual(doctored("first", changes=[*FIRST[:2], [10, "accounts", "k-0", 0, 1, 8]]), {"outputs"})

    def test_records_that_were_missed_though_kept(self):
        self.assertEqual(doctored("last", missed={"from_epoch": 12, "through_epoch": 13, "records": 1}), {"outputs"})

    def test_a_follower_that_never_catches_up(self):
        self.assertEqual(doctored("last", epoch=19), {"outputs"})
