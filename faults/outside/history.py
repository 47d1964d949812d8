"""What a record says must have happened: the place of each write, and so every row at every epoch."""
import bisect
import collections
import math
from dataclasses import dataclass, field

from . import replay
from .high_water import HighWater
from .ledger import Ledger
from .record import OK, changed_nothing


@dataclass
class Write:
    """An update or a batch of events, with all the tries that carried it."""
    content: dict
    tries: list = field(default_factory=list)
    epoch: int = 0  # An update's stamp, or the epoch that took a batch.
    earliest: int = 0  # The first epoch that could have taken a batch.

    @property
    def acks(self):
        return [call for call in self.tries if call["status"] == OK]

    @property
    def sent(self):
        return min(call["t0"] for call in self.tries)

    @property
    def acked(self):
        return min(call["t1"] for call in self.acks)

    @property
    def place(self):
        return self.epoch, self.acks[0]["answer"]["position"]

    @property
    def in_doubt(self):
        return not self.acks and not all(changed_nothing(call["status"]) for call in self.tries)


def epoch_of(ack):
    return ack["answer"]["stamp" if ack["op"] == "update" else "epoch"]


class History:
    def __init__(self, entries):
        self.entries = collections.defaultdict(list)
        for entry in entries:
            self.entries[entry["op"]].append(entry)
        self.start, = self.entries["start"]
        self.ledger = Ledger(self.entries)
        self.reads = [read for read in self.entries["read"] if read["status"] == OK]
        self.final_reads = [read for read in self.reads if read.get("final") and not read["stale"]]

        updates = {}
        for call in self.entries["update"]:
            updates.setdefault(call["id"], Write(call)).tries.append(call)
        self.batch_by_id = {batch["id"]: Write(batch) for batch in self.entries["batch"]}
        for call in self.entries["send"]:
            for name in () if call["forged"] else call["batches"]:
                self.batch_by_id[name].tries.append(call)
        self.updates = [write for write in updates.values() if write.acks]
        self.batches = [write for write in self.batch_by_id.values() if write.acks]
        self.in_doubt = [write for write in (*updates.values(), *self.batch_by_id.values()) if write.in_doubt]
        self.refused = [write for write in (*updates.values(), *self.batch_by_id.values())
                        if write.tries and not write.acks and not write.in_doubt]

        for write in self.updates + self.batches:
            write.epoch = min(map(epoch_of, write.acks))
        self.stamped = HighWater((update.acked, update.epoch) for update in self.updates)
        by_key = collections.defaultdict(list)
        for update in self.updates:
            by_key[update.content["key"]].append((update.acked, update.epoch))
        self.stamped_by_key = {key: HighWater(by_key[key]) for key in self.start["keys"]}
        dated_reads = [read for read in self.reads if read["epoch"] is not None]
        committed = self.committed = HighWater([(batch.acked, batch.epoch) for batch in self.batches]
                                               + [(read["t1"], read["epoch"]) for read in dated_reads])
        for batch in self.batches:
            batch.earliest = max(committed.before(batch.sent) + 1, self.stamped.before(batch.sent))
        # A write that never got an answer fails the run. Epochs that committed before it was sent can still be judged.
        self.last_known_epoch = min((committed.before(write.sent) for write in self.in_doubt), default=math.inf)
        self.judged_reads = [read for read in dated_reads if read["epoch"] <= self.last_known_epoch]

        replay.narrow_by_marks(self.batches, dated_reads)
        self._epochs = collections.defaultdict(lambda: [-1])
        self._rows = collections.defaultdict(lambda: [None])
        for epoch, key, row in replay.replay(self.start, self.updates, self.batches, self.judged_reads):
            self._epochs[key].append(epoch)
            self._rows[key].append(row)
        self.acknowledged = HighWater((write.acked, write.epoch) for write in self.updates + self.batches)

    def row(self, key, epoch):
        return self._rows[key][bisect.bisect_right(self._epochs[key], epoch) - 1]

    def rows_between(self, key, first, last):
        epochs = self._epochs[key]
        return self._rows[key][bisect.bisect_right(epochs, first) - 1:bisect.bisect_right(epochs, last)]
