# An update in a later piece met a row that had expired since it was saved

**Found by** a model reading the code, and shown in the simulator.

**How it showed.** A row's update was saved in time, behind 600 others that fanned out. Its owner then hung. After the failover the update made a new row, without the old values.

**Cause.** Updates meet [the rows that were live in the epoch before theirs](core-outage-expires-updated-rows.md). The first piece moved batch time past the deadline, and was the epoch before the second. With no fault, that could happen in a row's last interval.

**Fix.** Under a job with lifetimes, a piece that leaves updates behind is aborted if it has moved batch time, and runs again at the time of the last commit. The time in between is made up as [the pieces' own](memory-pieces-expire-updated-rows.md) is.

**Also considered.** Letting every piece's updates meet the last whole epoch's rows would need every sweep, checkpoint and replay to spare those rows too.

**Test.** `PiecesAfterAnOutageTest`.

**Cost.** One more aborted epoch for such a run. Batch time is then behind by the length of the outage, and catches up by running 5% fast. Two readable epochs can have the same batch time.
