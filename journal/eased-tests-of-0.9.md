# Four tests that had been eased since 0.8.0

Each got back as much of its old strictness as today's design allows. No product code changed.

| test | why the old form no longer fits | now |
| --- | --- | --- |
| `ScaleTest` | Epochs come four times a second, so a node among 90 sends 465 packets a second on average, and the busiest 511. [No small change reaches 300](deputies.md#packets-a-second-missed). | The limit of 300 is back, as a test that is expected to fail, and the README lists the miss. The limit that must hold falls from 560 to 520. With exact batches it is still 300. |
| `FormerOwnerTest` | A new owner [no longer waits for the former one's lease](witnesses.md#what-it-costs). P6 lets any node give a plain read the epoch before an update, for two intervals. | Six of the eight cases have the old assertion again. In the other two, the former owner may lack the update unmarked only if the present owner does so at the same instant. |
| `LargeWorkTest` | A new session has no promise of seeing another client's events at once. | It no longer syncs. It reads from the epoch that acknowledged the batch, so it also shows that this epoch is the right one. The check of the refused event's row uses the same session, also after the restart. |
| `SlackTest` | It has always run with `balance` off. With the defaults, a long pause is now [fenced early](quick-fence.md) and no longer waited out. | Its assertions stay. `SlackWithEarlyFenceTest` has the same pauses with `balance` on. It demands no stale read, exactly one fence and one return for each long pause, and the old limit for a silent death. |
