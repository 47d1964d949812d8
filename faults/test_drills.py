"""Which differing replays the outside check accepts once a dice drill has ended."""
import unittest

from outside.drill_checks import blames_only_dice


def differing(epoch: int, table: str = "dice") -> str:
    return f"n0: the job is not deterministic: table '{table}', partition 12, epoch {epoch} replayed to another digest; run accept-replay"


class LateReplays(unittest.TestCase):
    def test_only_those_of_the_drills_epochs_and_table_are_accepted(self) -> None:
        rolled = [range(120, 251)]
        self.assertTrue(blames_only_dice(["2 partitions are recovering", differing(153), differing(198)], rolled))
        for problems in ([], ["2 partitions are recovering"], [differing(153), differing(251)], [differing(153, "accounts")]):
            self.assertFalse(blames_only_dice(problems, rolled))
