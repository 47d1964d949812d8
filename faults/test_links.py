"""Each kind of cut drops what faults/timetables/README.md says, and no more."""
import unittest

from outside.links import unreachable


def dropped(kind, *victims):
    return [sorted(unreachable({"kind": kind, "victims": victims}, machine, 4)) for machine in range(4)]


class LinksTest(unittest.TestCase):
    def test_victims_that_are_cut_off_still_reach_each_other(self):
        self.assertEqual(dropped("cut off", 1, 3), [[1, 3], [0, 2], [1, 3], [0, 2]])

    def test_a_victim_that_is_cut_off_one_way_still_hears(self):
        self.assertEqual(dropped("cut off one way", 1), [[], [0, 2, 3], [], []])

    def test_a_cut_link_leaves_the_others(self):
        self.assertEqual(dropped("cut one link", 1, 3), [[], [3], [], [1]])
