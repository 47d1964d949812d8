# A quiet partition's standby kept its expired rows

Found by a model that read the code, and shown in the simulator.

**Showed:** minutes after all rows had expired, the nodes still held 60% of their memory. After a takeover those rows counted against the loads of other partitions, and no epoch could run to free them.

**Cause:** an owner sweeps in every epoch. A standby swept only when it folded lineage, and a partition without input has none.

**Fix:** after each commit, a level standby that got no lineage makes the step of the sweep that its owner has made. Empty lineage for such epochs would move heads, and so cause checkpoints.

**Cost:** in a job whose rows expire, each quiet standby costs a short step in each epoch.

**Test:** `QuietStandbysTest`.
