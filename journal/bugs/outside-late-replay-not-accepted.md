# The outside check left a cluster waiting for `accept-replay`

Found by timetable B, on 0a0bcaca and a crowded machine.

**Showed:** no epoch committed for the rest of the run. Status said that epochs 153 and 198 had replayed to other digests, and asked for `accept-replay`.

**Cause:** the check was wrong. Both epochs lay in the `dice` drill, which is not deterministic on purpose. The drill took 25 commits as enough for checkpoints to cover its lineage. For two partitions they had not, and the next failover replayed it. Nobody followed the runbook after the drill.
A model reviewing this infers that those two were moving. A successor whose replay differs waits for a checkpoint, and the owner writes none while it has a successor, until the move times out after 60 s.

**Fix:** after a `dice` drill, a client goes on accepting differing replays, but only of that drill's epochs and table. Any other still stops the run, and the check of accepted rows is unchanged.

**Test:** `faults/test_drills.py`.
