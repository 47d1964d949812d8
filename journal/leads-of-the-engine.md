# Leads of the engine and the simulator that needed no new fix

A model followed each of these.

| lead | finding |
| --- | --- |
| Seed 20448 on `c2bc68c2`: an unmarked old read | A producer's node was removed, and the controller waited for the producer. The controller restarted, and the removed node took the lead without the newest directory of senders. Members named a later directory, but that began no wait. With `577bb549` applied, the trace is the same up to that moment, and the seed passes. `LostProducersTest.itsOwnNodeGoesOnWaiting…` scripts it. |
| Seed 9447 on `c2bc68c2`: two scrubs did not end | They read 177 and 196 KB at the seed's 2.5 KB/s, and ended 8 s after the check had given up. With more patience the same run passes. |
| Seed 47947, before `280a3ebe` | A base was still being written at the least pace, in parts of about 50 bytes, 140 s after it fell due. That is the cause which `280a3ebe` fixed, and `OverdueCheckpointTest` holds it. |
| Seed 555: an erased key in lineage | Not traced, since the build that failed is not recorded. |
| A leftover batch of `WriterSpill` may write an erased row | By reading, it can. But the row is encrypted with a new secret that no stub takes and no file holds, so the file is as after any erased cold row. |
| Unchecked loads | Every call of `Warmer` was read. Two guess a record's size, and stay within the tail of an allocation. The others stay within a slot, or a slab's slack. Each list of addresses has room for its batch. Other uses of `Memory` were not audited. |
| Epochs stalled for 8 s after a repair | Still unexplained. Files are deleted on the readers' threads, which epochs do not use. Deleting 3 GB at once, on ext4 with `discard`, held another file's syncs for 12 ms at most. |
| The mutant `replay-one-section-of-a-round` | Seed 6 catches it. |
