# Pipelined posts reached one key of an output in reverse

Found by a model testing [the rule on overtaking](pipelined-posts-to-two-sources-reversed.md), before its release. The case that it found is fixed, and a narrower one is **open**.

**Showed:** a combining stage counts reports and emits `ban`. A union joins that with `pardon` from another source, and goes to one output. One connection pipelined a report and then a pardon. The output had the pardon first, for 5 of 5 users.

**Cause:** `Overtakers` took any two visits of an output's stage to be in order, since an output promises no order between keys. But nothing showed that the keys differ.

| option | verdict |
| --- | --- |
| Drop the exemption. | Right in every case. But each pipelined post to a job with an output of changes would take an epoch, and [such queues make reads stale](../../bugs/overtaking-posts-make-all-stale). Not measured. |
| **Keep it only for records of one feeder:** one stage, or one flow of a table's changes. | Chosen. A feeder keeps the order of each of its rows, and an output usually has the row's key. |

**Cost:** posts that reach such a union wait for one another, even if its sides never share a key.

**Still open:** one feeder can map several rows to one key of the output. Eight pipelined posts through a combining stage then came out as 3, 0, 2, 7, 1, 5, 4, 6. The plan cannot see whether a `map` keeps the key. [The script](../../bugs/pipelined-posts-reversed-in-a-rekeyed-output) shows it. For a table's changes, it was only read in the code.

**Tests:** `OvertakingTest.anOutputHasNoOrderBetweenACombiningStageAndAnotherFeeder`, and `anOutputWithOneFeederHoldsNothingBack` for ordinary use. The finder's script now gives the right order for all five users.
