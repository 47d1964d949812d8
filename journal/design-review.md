# Review of the design

A model that wrote none of the product read the changes since `00944c4` for lost data, wrong answers and hangs, and then
followed an event, an update and a read through the code. It read, and ran unit tests and the simulator. It ran no real cluster.

## The three ways

| | classes, in order | verdict |
| --- | --- | --- |
| read | `FrontDoor`, `Reads`, `Partition`, `KeyIndex`, `Chains` | Short: one thread, no queue. All of the race with the writer is in `Chains`. |
| update | `FrontDoor`, `UpdateInbox`, `Updates`, `GroupCommit`, `LogCopies`, `JournalGate`, `PendingUpdate` | Natural, with one job a class. But it is gathered in three places (`Outbox`, `UpdateInbox`, `JournalGate`), each with a guess of its own. |
| event | `FrontDoor`, `Intake`, `Barrier`, `Runner`, `RunningEpoch`, `Folder`, `RowEditor`, `EpochLineage`, `Keeper` | It follows the five steps of an epoch. Only `EarlyLineage` branches off. |

## Faults found

Neither loses data or gives a wrong answer. Each has a test that fails without its fix.

- An unexpected exception in one of `Outbox`'s steps ended the steps for good. Gathered calls then waited, past their deadlines, until
  some other call took them along. No input is known that causes one.
- After a restart, a fence's answer carried all updates in the journal, committed ones too: up to 16 MiB a node, in the middle of a recovery.

These were looked at and found sound:

| change | why it holds |
| --- | --- |
| Appends journalled unread | Every new term raises the generation, so an append of the receiver's generation cannot be fenced. Anything else sorts the waiting appends first. A segment's end trails only by committed entries, which a new owner drops. |
| Lineage in two parts | A worker hands over an early part before its round's callback, on the same queue. *Prepared* waits for both parts, a chain takes a step only with all of them, and each load has a new `Replay`. |
| Rows in place | The writer saves, links, stamps and then writes; the reader copies and then checks the stamp. An abort never changes a row back. A replay does change rows with no saved copy, but a replica that has had readers never replays. |
| Spare and relief workers | There is one permit for each task, whichever crew holds it, and a task that waits calls the spares. |

## Changed

- `ClusterState` applied three kinds of decision in 438 lines. `Nodes` and `Partitions` now hold two of them. Six seeds gave the same traces before and after.
- `LogCopies` writes its snapshot in a method of its own, and `WorkerPool` reports results in one place.
- Two unused members are gone. No product code is written twice to the letter, over six lines or more; two pairs in tests are, and stay.

## Left

| what | why it stays |
| --- | --- |
| `ClusterState` still has 334 lines, half of them accessors. Callers could ask `Nodes` and `Partitions` directly. | It would touch most of `core`, and those two would have to hide their mutators from it. |
| `SeatKeeper` (329 lines) both answers calls and drives rounds. | The halves share the seat, the shelf and the contacts, and the decisions are already apart, in `Regroup`, `Founding` and `Reseating`. |
| `RowEditor` is the user's row, and also applies updates. `Intake` takes batches, and also answers ticks. | Both are worth splitting, but on the measured path, so only with new measurements. |
| `Runner.Run` takes seven arguments, and `Tuning` fifteen. | The first is private. The second wants groups for input, history and failure, which changes every place that makes one. |
| In `Outbox`, a call that must not wait can be swept into a step that is running, and be held for up to 4 ms. | It is rare and costs only time, and the cure changes when packets leave. |
| A call in which the client itself throws never completes. | Only a bug or a lack of memory gets there. `Call.attempt` should fail it, as unknown if it may have been written. |
| `Headroom.share` is not locked, and a starved worker may still be in it when the next sample is due. | A wrong sample only picks the other crew for 300 ms, and a lock would let that worker hold up the protocol thread. |

# Second review: the changes since `249f487`

Again by a model that wrote none of them, by reading, unit tests and the simulator, with no real cluster. It did not read the
changes to the control log, the benchmarks or most of the commands.

## The three ways

| | what is new | verdict |
| --- | --- | --- |
| read | `ClientSession` queues it, `ReadBatch` gathers a turn's reads, `ReadAhead` fetches their rows. A hot row goes by `HotRows` and `Loans`. | `ReadAhead` changes nothing, so the answer still comes from `Reads` alone. The queue is new state, and had no bound. |
| update | `UpdateInbox` hands `Updates` a whole round. | As short as before. |
| event | `Intake` routes ahead of the tick. | The same steps, earlier. |

## Faults found

Neither loses data or gives a wrong answer. Each has a test that fails without its fix.

- The pace of checkpoints was worked out only when one could start. With four under way it stayed at a 32nd however the debt grew,
  and a wide partition takes minutes at that. Now it is looked at each interval. In `CheckpointPaceTest` all partitions are checkpointed after 37 simulated
  seconds, against 112. Repairs waited behind the same slow parts, so those now take on the repair's pace; that half has no test of its own.
- A client that read large replies slowly could add up to 64 waiting reads for each one answered, without limit. Old ones now go first.

These were looked at and found sound:

| change | why it holds |
| --- | --- |
| `Loans` | A copy is kept under the least epoch that its readers need, which is the session's or the borrower's own, whichever is later (P4). The borrower's clock then speaks for it (P6), and the owner answers by the usual read (R9). A timer ends every loan. |
| Waiting reads | Each is answered at the end of its turn, or when the connection has room again. |
| `ReadAhead` | Outside the gate it touches only Java arrays, and it skips a partition whose gate is closed. |
| `RequestLedger` | Both shortcuts are bounds that err towards looking at more pages. |
| `Keeper`, `Replicas` | They skip a partition only while its placement is the same object, and every change makes a new one. A copy counts as whole by incarnation, so a restarted disk is still examined (R13). |
| `Pacer` | A part waits only while epochs are on time, and each heartbeat looks again. |
| `Standby`, `SilenceLimit` | They decide only when to warm up and when to expel. Leases do not follow the limit (P7). |
| `Outbox`, `Packets` | The last step of a stream sends all that is held. |

## Changed

`Checkpointer` chose, wrote and paced. `CheckpointPace` now decides the pace and `Pacer` keeps to it. The sum of a node's debts, written twice, is `ReplayDebt.total`.
A search for members that nothing names found only overrides and public API.

## Left

| what | why it stays |
| --- | --- |
| `SilenceLimit` cannot tell overload from a network fault that has healed. If three nodes come back from one, a node that then freezes is expelled up to eight times later, for 30 s. | It is the price of no storm of expulsions. One whose port refuses connections is still expelled at once. |
| A new controller does not know which warm-ups were `Standby`'s, and finishes them as moves. | That is safe, and costs only the moves. |
| A client whose borrower has frozen waits with its hot reads until the map changes, although their owner is well. | That takes as long as for the frozen node's own rows. `ReadCall.leaves` could give up a late read of a copy at once. |
| A client that sends reads and closes its sending half at once may get no replies. | The Java client never does. |
| An exception out of one read of a `ReadBatch` closes no connection, and leaves the batch's other reads until the loop's next one. | Only a bug or a lack of memory gets there. |
| `ReadBatch` also paces its loop, with the gateway's `Pacing`. A request is now held for company in `Packets`, `ReadBatch`, `Rounds`, `UpdateInbox` and `JournalGate`. | All are on the measured path. |
| `PlainJson` and `JsonText` do by hand what Jackson does. `TopicWatch` reads two private fields of Kafka's consumer. | The first two are about twice as fast. The third has no public way, and fails loudly. |

# Third review: outputs, timers and erasure

By a model that wrote none of them. This review was short, and only read: it built nothing, ran no test, and tried none of the manual's commands.
Of the source it read `ChangeFeed`, `Timekeeper` and `StreamProgress`, and measured the rest. It read the whole manual, except the three pages of results.

| check | result |
| --- | --- |
| Repeated code | The new code shares no run of six lines to the letter with any other, in the 1,188 of 1,217 files that were searched. 51 pairs have the same shape, and were not read. |
| Size | Six changed files of the product are over 300 lines, and all six grew: `ClusterState` from 419 to 443, `Pipeline` from 349 to 386, `RowEditor` from 329 to 381, `Barrier` from 324 to 362, `Partition` from 250 to 312 and `RowDraft` from 284 to 310. |
| Links | Every relative link and anchor in the Markdown files resolves. |

## Changed

Only the manual. The architecture now has event time and erasure, the glossary has the new words, and the runbook has sinks and erasure.
Sentences whose subject was unclear now name it.

## Left

| what | why it matters |
| --- | --- |
| The six files above. | The first review already asked for `RowEditor` and `ClusterState` to be split, and both have grown since. |
| `ChangeFeed` notes changes, sends them on, and also makes the records that remove expired rows. Its buffer `due` serves both for those records and for held changes. | The third job could stand alone, with a buffer of its own. |
| *Watermark* is a producer's statement of freshness here, and event time in most other systems. | The glossary says so, but another word would be better. |
| *Share* is a stream's part of an epoch, and also a node's part of the partitions. | The glossary has only the first. |
| `docs/contributing/testing.md` and `docs/contributing/outside-check.md` give long runs by commit, and the Speed section of `docs/timers.md` has a command but no figure. | The commits stay until the runs are repeated, since without them the results would pass for this version's. |
