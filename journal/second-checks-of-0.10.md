# The second checks of 0.10.0

Three models that had written none of the changes tested the speed work and the fixes beside it, on real processes, for about half an hour each. **They found ten bugs, and none needed a fault.** Each has its page in [bugs](bugs), and the README lists those that are still open.

| change | what ran | finds |
| --- | --- | --- |
| [Routed input that survives a change of owners](a-change-of-owners.md), and [early ticks](overlapping-epochs.md) | Over 200 kills, pauses, drains, added nodes and deploys, with over 60 million events. One cluster began as 0.9.0. Traces showed about 1,000 attempts that were sent to new owners, and 613 early ticks. | none |
| Pipelined posts that share an epoch | 36,000 posts in those runs, and small cases without faults | Four: two wrong orders, a large post that restarted node after node, and a refused post that failed its neighbours |
| Resent letters that a newer event has overtaken | Small cases, and resends through 19 kills | Four wrong orders |
| [The store of keys](a-store-for-keys.md) | Retries through kills of one, two and all nodes. Three million keys, an erasure, a restart and a restore. | None in the store, and one in the client's ration of tries |
| Watermarks with long intervals; a pause that stops updates | Outages at intervals of 4 to 12 s; a backup and a restore beside a frozen node | One: an outage of two intervals |

Nothing acknowledged was lost or doubled, and each checker of a stream caught the errors that were planted in its records. The Kafka rule for renamed fields and `erase --resume` were only read. The machine's kernel cannot delay a link, and no run had Kafka or named jobs.

**The fix for pipelined posts was too clever.** It replaced a slow but right rule, one post an epoch, with a proof that posts cannot overtake one another. Each of two checks found a gap in that proof, and the gaps led to wrong answers where the old rule had only made reads stale. If a third check finds another, go back to the old rule.

The fixes of the last check's finds were only rerun by their finder, and the fix of the journal file was only read.

## Seeds and mutants

Seeds 3000000 to 3009999 ran on `a7ea07eb6`, and two failed. Seed 3006575 showed a journal file that an idle node never deleted, which is fixed. Seed 3007545 is [a slip of the check](open-leads.md), which is unchanged. Another 3,000 seeds, from 3010000, passed on `fd4eafe45`.
All 17 mutants that these changes added or touched were caught. The others did not run.

The scripts of [one fence leading to the next](bugs/limits-one-fence-leads-to-next.md) and of [the returned node that stays idle](bugs/limits-returned-node-stays-idle.md) each passed once on that build. The first is a race that used to show in four deaths of ten, and it had four rounds.

## Tests that changed

Two of the checks judged the changed tests by their diffs, and found none that hides a loss or a wrong answer. They found these eased:

| test | outcome |
| --- | --- |
| The limits of 30 s in `SpeedsTest` and `SickMachinesTest` | Restored, by [a change of the product](work-by-speed.md#a-plainly-slow-owner-needs-no-trial). |
| `EpochSizerTest` | Restored, since the larger epochs were taken out again. |
| `NameRuleTest` | Restored. |
| `EpochSharesTest`, which demanded a quarter share in the first epoch after a loss | **It now demands a whole share.** That shortens the stale reads after a death, and raised update p99 from about 145 to 165 ms in those runs. `UpdatesAfterADeathTest` bounds that pause. |

`WeatherTest`'s expected failure has another seed, and one of its cases sums eight seeds in place of one. Both were accepted.
