# A fold that emitted past its limit was not stopped

Found by a model testing the engine.

**Showed:** one event told a fold to emit a billion records. The limit of 256 MiB was passed at the 2,700th, but no epoch committed for as long as the loop lasted.

**Cause:** `emit` swallowed what was thrown downstream, so that a fold could not tell a first run from a replay. It then went on as if nothing had happened.

**Fix:** once a record is bound to fail, the next `emit` throws. Lineage has the dead letter in the record's place, so no replay runs it. What is thrown is an `Error`, so a loop that catches exceptions ends too. Merely returning at once was rejected, since a loop may have no end.

**Elsewhere:** the folds of timers had the same fault. A `flatMap` that caught exceptions went on, and its event counted as applied with part of its records.
A round that had overflowed, and a trial that mutes an origin, dropped records without counting them, so the limit was never reached. Dropped records now count.

**Cost:** one comparison for each emitted record.

**Test:** `LargeRecordTest`.
