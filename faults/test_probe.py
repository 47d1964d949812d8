"""Shows that each check of the probe job and the drills can fail: a true record passes, and each doctored copy is caught."""
import copy
import unittest

import test_promises
from outside.ledger import ACCOUNTS, Account
from outside.report import CHECKS
from test_promises import KEYS, call, judges, rows

THROWN = "java.lang.IllegalStateException: trap b 1; at Ledger.java:66"
MALFORMED = "topic feed, partition 0, offset 5: not JSON"
HUNG = "n2: user code has been stuck for 3 s in stage 'post_entries' on key 'b-0'"
DIFFERED = "n3: table 'dice', partition 18, epoch 26 replayed to another digest; run accept-replay"
FULL = "input is pushed back on, because memory is at its limit on [n1]"
LOST = "refusing to go on, because committed records may be lost"


def book(posted, account, recent):
    """A book in which only the first account has entries."""
    return [posted, [account] + [None] * (ACCOUNTS - 1), [recent] + [None] * (ACCOUNTS - 1)]


# The first jar posts lines 2 and 7 in epoch 10, and the second lines 3 and 9 in epoch 11. By epoch 20 `recent` has expired.
B10, K10 = Account(1, 2, 0, 5000, 1, 0), Account(1, 7, 0, 5000, 1, 0)
B11, K11 = Account(2, 2 * 31 + 3, 1, 5500, 2, 44), Account(2, 7 * 31 + 9, 1, 5500, 2, 0)
AT_10 = {"b": book(1, B10, 1), "k": book(1, K10, 1)}
AT_11 = {"b": book(2, B11, 2), "k": book(2, K11, 2)}
AT_20 = {"b": book(2, B11, None), "k": book(2, K11, None)}


def rung(count):
    return {name: [count, count * (count + 1) // 2] for name in "bk"}


def audit(t0, epoch, books, stale=False, **fields):
    return call("audit", t0, epoch=epoch, stale=stale, books=books, rung=rung(2 if epoch == 20 else 0), **fields)


def true_record():
    backup = {"session": "backup", "offsets": {"s": 4, "b": 2, "kafka:feed:id:0": 6}}
    return copy.deepcopy(test_promises.true_record() | {
        "probe": {"op": "probe", "books": ["b", "k"], "fed_books": ["k"], "topic": "feed"},
        "first jar": {"op": "deploy", "edition": "first", "t0": 0, "t1": 1},
        "page": {"op": "page", "book": "b", "entries": [[0, 2, "none", 0, 10], [0, 1, "throw", 1, 10]]},
        "post": call("post", 10, book="b", end=2),
        "fed": {"op": "page", "book": "k", "entries": [[0, 7, "none", 4, 10], [0, 8, "malformed", 5, 10]]},
        "at 10": audit(10.2, 10, AT_10),
        "second jar": {"op": "deploy", "edition": "second", "t0": 10.4, "t1": 10.5},
        "dice": {"op": "page", "book": "b", "entries": [[0, 3, "dice", 2, 10.6]]},
        "dice post": call("post", 10.7, book="b", end=3),
        "fed after a gap": {"op": "page", "book": "k", "entries": [[0, 9, "none", 9, 10.6]]},
        "consumed": call("post", 10.7, book="k", end=10),
        "at 11": audit(11, 11, AT_11),
        "stale audit": audit(14, 10, copy.deepcopy(AT_10), stale=True),
        "at 20": audit(15, 20, AT_20, final=True),
        "times": {"op": "times", "epochs": [[10, 5000], [11, 5500], [20, 7750]]},
        "letters": {"op": "letters", "causes": [THROWN, MALFORMED]},
        "backup rows": test_promises.read(10.2, 10, rows(), **backup),
        "backup books": audit(10.2, 10, copy.deepcopy(AT_10), **backup),
        "restored": {"op": "restored", "backup": "backup", "rows": rows(), "books": copy.deepcopy(AT_11), "rung": rung(2),
                     "causes": [MALFORMED, THROWN]},
        "deploy": {"op": "drill", "kind": "deploy", "clash_accepted": False},
        "hang": {"op": "drill", "kind": "hang", "key": "b-0", "problems": [HUNG]},
        "replay": {"op": "drill", "kind": "dice", "problems": [DIFFERED], "rolled": [20, 30]},
        "status": {"op": "status", "problems": []},
        "halted": {"op": "halted", "problems": [DIFFERED]},
        "memory": {"op": "drill", "kind": "memory", "made": 640, "cold_bytes": 0, "problems": [FULL]},
        "foreign": {"op": "foreign", "node": "n1", "exit": 1, "log": "its folder belongs to another cluster"},
        "survey": {"op": "survey", "stage": "then", "rows": {KEYS[0]: rows()[0]},
                   "statuses": {"a": {"healthy": False, "problems": [LOST]}}},
        "bench": {"op": "command", "words": ["bench"], "ok": True, "error": "",
                  "answer": {"wrong_answers": 0, "old_reads": {"examples": []}}},
    })


violated, doctored = judges(CHECKS, true_record)


def with_account(record, audits, name, **changes):
    for its_name in audits:
        accounts = record[its_name]["books"][name][1]
        accounts[0] = accounts[0]._replace(**changes)
    return record


class LedgerTest(unittest.TestCase):
    def test_the_true_record_passes(self):
        self.assertEqual(violated(true_record()), set())

    def test_a_kafka_record_that_was_applied_twice(self):
        self.assertIn("books", doctored("at 20", books=AT_20 | {"k": book(3, K11._replace(count=3), None)}))

    def test_entries_out_of_order(self):
        self.assertEqual(violated(with_account(true_record(), ["at 11", "at 20"], "k", chain=9 * 31 + 7)), {"books"})

    def test_a_throw_whose_writes_stayed(self):
        self.assertIn("books", violated(with_account(true_record(), ["at 11", "at 20"], "b", count=3)))

    def test_a_book_that_fell_back(self):
        self.assertIn("books", doctored("new", **audit(16, 21, AT_10, stale=True)))

    def test_timers_that_ring_twice_never_or_early(self):
        for name, rings in (("at 20", [2, 2]), ("at 20", [3, 6]), ("at 20", [1, 1]), ("at 10", [2, 3]), ("restored", [1, 1])):
            self.assertEqual(doctored(name, rung={"b": rings}), {"timers"})

    def test_a_true_page_that_was_called_a_conflict(self):
        self.assertEqual(doctored("new", **call("post", 10.6, status=409, book="b", end=3)), {"books"})

    def test_a_read_that_lags_kafka_and_is_not_marked_stale(self):
        record = true_record()
        del record["dice post"]
        record["stale audit"]["stale"] = False
        self.assertEqual(violated(record), {"fresh books"})

    def test_dead_letters_that_are_lost_doubled_or_unexplained(self):
        for causes in ([THROWN], [MALFORMED], [THROWN, THROWN, MALFORMED], [THROWN, MALFORMED, "NullPointerException"]):
            self.assertEqual(doctored("letters", causes=causes), {"dead letters"})

    def test_an_entry_that_the_old_jar_posted_after_a_deploy(self):
        record = with_account(true_record(), ["at 11", "at 20"], "b", by_second=0)
        self.assertEqual(violated(with_account(record, ["at 11", "at 20"], "k", by_second=0)), {"deploys"})

    def test_an_epoch_that_ran_both_jars(self):
        record = true_record()
        record["second jar"]["t1"] = 12
        self.assertEqual(violated(record), set())
        self.assertEqual(violated(with_account(record, ["at 11", "at 20"], "k", by_second=0)), {"deploys"})

    def test_a_field_that_a_rollback_lost(self):
        self.assertIn("deploys", violated(with_account(true_record(), ["at 20"], "k", by_second=0)))

    def test_an_expired_row_that_was_served(self):
        self.assertEqual(doctored("at 20", books=AT_11), {"expiry"})

    def test_a_row_that_expired_early(self):
        self.assertEqual(doctored("times", epochs=[[20, 7749]]), {"expiry"})

    def test_a_fold_that_missed_a_live_row(self):
        self.assertEqual(doctored("at 11", books=AT_11 | {"k": book(2, K11, 1)}), {"expiry"})

    def test_another_replay_shows_only_once_accepted_and_under_a_new_epoch(self):
        record = with_account(true_record(), ["at 20"], "b", luck=45)
        self.assertEqual(violated(record), {"replays"})
        record["accept"] = {"op": "command", "words": ["accept-replay"], "t0": 12, "t1": 13}
        self.assertEqual(violated(record), set())
        record["old epoch"] = audit(14, 11, AT_11 | {"b": book(2, B11._replace(luck=45), 2)})
        self.assertEqual(violated(record), {"books"})


class DrillsTest(unittest.TestCase):
    def test_a_jar_that_clashes_and_was_deployed(self):
        self.assertEqual(doctored("deploy", clash_accepted=True), {"drills"})

    def test_a_hang_whose_key_was_not_named(self):
        self.assertEqual(doctored("hang", key="b-1"), {"drills"})

    def test_a_replay_whose_partition_was_not_named(self):
        self.assertEqual(doctored("replay", problems=["run accept-replay"]), {"drills"})

    def test_a_replay_that_the_dice_do_not_explain(self) -> None:
        of_a_standby = "n3: table 'viewers', partition 18, epoch 26 replayed to another digest"
        for other in (DIFFERED.replace("dice", "accounts"), DIFFERED.replace("epoch 26", "epoch 30"), of_a_standby):
            for entry in ("replay", "halted", "status"):
                self.assertEqual(doctored(entry, problems=[DIFFERED, other]), {"drills"})

    def test_memory_that_never_pushed_back(self):
        self.assertEqual(doctored("memory", problems=[]), {"drills"})
        self.assertEqual(doctored("memory", problems=[], cold_bytes=1 << 30), set())

    def test_a_foreign_disk_that_was_accepted(self):
        self.assertEqual(doctored("foreign", exit=None), {"drills"})
        self.assertEqual(doctored("foreign", log="NullPointerException"), {"drills"})

    def test_a_wait_that_was_in_vain(self):
        self.assertEqual(doctored("new", op="stuck", what="waited in vain for a delete at the memory limit"), {"recovery"})

    def test_a_backup_whose_offsets_are_not_those_of_its_rows(self):
        self.assertEqual(doctored("backup rows", offsets={"s": 2}), {"backups"})
        self.assertEqual(doctored("backup books", offsets={"b": 2, "kafka:feed:id:0": 10}), {"backups"})

    def test_a_backup_that_is_not_of_one_epoch(self):
        self.assertIn("P3", doctored("backup rows", rows=rows(strikes=0)))

    def test_a_restore_that_lost_or_doubled_something(self):
        self.assertEqual(doctored("restored", rows=rows(label=0)), {"restores"})
        self.assertEqual(doctored("restored", books=AT_10), {"restores", "timers"})
        self.assertEqual(doctored("restored", books=AT_11 | {"k": book(3, K11, 2)}), {"restores", "timers"})
        self.assertEqual(doctored("restored", causes=[THROWN, THROWN, MALFORMED]), {"restores"})

    def test_a_restore_that_left_out_a_field_or_table_of_its_job(self):
        restore = {"op": "command", "words": ["restore"], "ok": True}
        self.assertEqual(doctored("new", **restore, error="tidetable: ignoring the unknown field 'by_second'"), set())
        self.assertEqual(doctored("new", **restore, error="tidetable: ignoring the unknown field 'luck'"), {"restores"})
        self.assertEqual(doctored("new", **restore, error="tidetable: ignoring the 3 rows of the unknown table 'recent'"), {"restores"})

    def test_a_lost_row_that_was_served_as_missing(self):
        self.assertEqual(doctored("survey", rows={KEYS[0]: None}), {"three lost"})

    def test_a_loss_that_status_does_not_name(self):
        self.assertEqual(doctored("survey", statuses={"a": {"healthy": False, "problems": ["input is behind"]}}), {"three lost"})

    def test_a_wrong_answer_to_the_load_generator(self):
        self.assertEqual(doctored("bench", answer={"wrong_answers": 1}), {"bench"})
        self.assertEqual(doctored("bench", answer={"wrong_answers": 0, "old_reads": {"examples": ["a read"]}}), {"bench"})
