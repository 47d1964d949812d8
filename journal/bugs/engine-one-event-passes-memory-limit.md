# One allowed event took nodes to twice their memory limit

Found by a model testing the engine.

**Showed:** an event emitted 238 MiB on nodes with a `memory-limit` of 1 GiB. Two nodes took 2,167 and 1,782 MiB.

**Cause:** records spilled only between two inputs, since a failed input's records must be taken back. So all became one array and one run, which the receiver read whole and copied twice.

**Fix:** what one record makes spills while the job still works on it, in runs of the usual size. `SpilledOutput` holds those runs back until the record has succeeded. The two nodes now take 653 and 590 MiB. A lower limit than 256 MiB was rejected, since working jobs may need it.

**Elsewhere:** timers, change records and `flatMap` take the same path. Two other places held all of such an event:

- A read task asked for room only between events. It now gives up inside one, and the batch is read as a large one, which can spill.
- The receiver took all partial results of one key at once. It now merges them as they come.

**Cost:** the records of a failed input take room in the epoch's spill file until the epoch ends.

**Test:** `LargeRecordTest`.
