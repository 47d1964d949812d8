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
