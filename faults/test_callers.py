"""Shows that the checks of idle clients, of overlaps and of the stale mark's end can fail, and that a check with nothing to judge does."""
import contextlib
import io
import unittest
from typing import Any

from outside.report import FEATURE_CHECKS, report
from test_promises import BEFORE_UPDATES, call, judges, read, rows, true_record

violated, doctored = judges(FEATURE_CHECKS, true_record)
UNCOMPARED = {"epoch": 2, "next_offset": 2, "uncompared_from": 0, "uncompared_to": 2}


def stale_for(seconds: int, **commits: Any) -> dict[str, Any]:
    """A record in which an epoch commits every second, and every read is marked stale."""
    record = true_record()
    for t in range(10, 10 + seconds):
        record[f"read {t}"] = read(t, t, rows(), stale=True)
    return record | commits


class CallersTest(unittest.TestCase):
    def test_an_idle_client_that_misses_an_update_by_its_account(self) -> None:
        self.assertEqual(doctored("stale read"), set())
        self.assertEqual(doctored("stale read", idle=True), {"accounts"})

    def test_an_old_redis_connection_that_misses_an_update_by_its_account(self) -> None:
        self.assertEqual(doctored("new", **read(2.7, None, BEFORE_UPDATES, connected=0)), {"accounts"})

    def test_a_422_for_a_resend_as_it_was_cut(self) -> None:
        self.assertEqual(doctored("watch resent", answer=UNCOMPARED), {"overlaps"})

    def test_a_422_for_a_resend_that_is_cut_otherwise_passes(self) -> None:
        self.assertEqual(doctored("new", **call("send", 4, UNCOMPARED | {"epoch": 4, "next_offset": 4}, batches=["watch", "like"], forged=False)), set())

    def test_a_try_after_the_acknowledgement_explains_no_422(self) -> None:
        recut = call("send", 4, {"epoch": 4, "next_offset": 4}, batches=["watch", "like"], forged=False)
        resend = call("send", 4.5, UNCOMPARED | {"epoch": 4, "next_offset": 4}, batches=["watch"], forged=False)
        self.assertEqual(violated(true_record() | {"recut": recut, "resend": resend}), {"overlaps"})

    def test_a_422_for_a_first_sending(self) -> None:
        self.assertEqual(doctored("like sent", answer=UNCOMPARED | {"epoch": 4, "uncompared_from": 2, "uncompared_to": 4}), {"overlaps"})

    def test_a_lost_try_of_the_port_itself_explains_no_422(self) -> None:
        record = true_record()
        post = record["like sent"] | {"answer": UNCOMPARED | {"epoch": 4, "uncompared_from": 2, "uncompared_to": 4}}
        kill = {"op": "fault", "t": post["t1"], "kind": "kill"}
        self.assertEqual(violated(record | {"like sent": post, "kill": kill}), {"overlaps"})

    def test_a_refused_try_explains_no_422(self) -> None:
        record = true_record()
        post = record["like sent"] | {"answer": UNCOMPARED | {"epoch": 4, "uncompared_from": 2, "uncompared_to": 4}}
        for status, expected in ((503, {"overlaps"}), (504, set())):
            self.assertEqual(violated(record | {"like sent": post, "before": post | {"status": status, "answer": {}, "batches": ["watch", "like"]}}), expected)

    def test_other_events_that_get_200(self) -> None:
        self.assertEqual(doctored("new", **call("impostor", 4, {"epoch": 4}, stream="s", offset=0)), {"overlaps"})
        self.assertEqual(doctored("new", **call("impostor", 4, UNCOMPARED, 208, stream="s", offset=0)), {"overlaps"})
        self.assertEqual(doctored("new", **call("impostor", 4, UNCOMPARED, 422, stream="s", offset=0)), set())

    def test_reads_that_stay_stale_while_input_commits_on_time(self) -> None:
        self.assertEqual(violated(stale_for(25)), set())
        self.assertEqual(violated(stale_for(40)), {"fresh again"})

    def test_a_node_that_was_down_between_two_stale_reads(self) -> None:
        others = {f"read {t}": read(t, t, rows()) | {"node": "another"} for t in range(12, 48)}
        self.assertEqual(violated(stale_for(40, **others)), set())

    def test_reads_may_be_stale_while_input_is_late(self) -> None:
        late = call("send", 25, {"epoch": 4, "next_offset": 4}, t1=30, batches=["like"], forged=False)
        self.assertEqual(violated(stale_for(40, late=late)), set())

    def test_a_planned_check_with_nothing_to_judge(self) -> None:
        def passes(*checks: str) -> bool:
            with contextlib.redirect_stdout(io.StringIO()):
                return report([*true_record().values(), {"op": "plan", "checks": checks}])

        self.assertTrue(passes("P3"))
        self.assertFalse(passes("P3", "P7"))
