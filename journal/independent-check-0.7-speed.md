# An independent check of the quicker paths and failovers

Someone who wrote none of the changes since `ca78b05b` recorded clients' calls to real nodes under faults, and reviewed every changed test.
The scripts are in [experiments/history-check](../experiments/history-check).

**One wrong answer was found, and is fixed.** No write was lost, doubled or reordered.

## The finding

`TT.QUERY … ORDER` could lack an update that its account had had acknowledged through another node, and was not marked stale. That breaks P4, and needs no fault.
A Java session with `seeingUpdatesOf` had the same gap: `ClientSession` did not pass that account on to a query. The first run had 27 such rows.

Since `fd831ad7`, such a query waits as `Query.sync()` does. `DevServerTest` has the case, and failed before.
The price: an account that may update now waits for everyone's uncommitted updates of the table, where its own would do. That would need owners to keep pending updates by account and table.

## The promises, and how each was judged

| promise | rule on the record |
| --- | --- |
| P1, P2: saved, and applied once | The final rows hold each acknowledged write once, an unknown one at most once, and no refused one. A retry gets the first answer and verdict. One racer wins. No sum wraps. Other events at taken offsets get no 200. |
| P3: one whole epoch | Every row, chosen field, listing and query row equals the model at its epoch. Plain Redis reads fit one epoch. |
| P4: sessions | No session, pool or pipeline goes back. Each sees its own updates, a pool through any node. `sync` and `catchUp` cover what they state. |
| P5: the next batch | An event sent after an acknowledgement sees the update. A row's updates keep real-time order, and the order of their pipeline. |
| P6: fresh or marked | An unmarked read's epoch holds every write acknowledged a second before. It also holds what a steady producer was given by then, unless that client was cut off or paused, or all nodes restarted. |
| P7: majority | After 1.2 s a cut-off node acknowledges no new write, and marks its reads. |
| R16: read leases | A cut-off node gives a pool no row that lacks an update saved elsewhere, and no epoch older than one shown elsewhere. |

## Runs

All had TLS, 64 partitions and only the quick compiler, on a machine that was overloaded by other work.

| commit | script | nodes | calls | faults | result |
| --- | --- | --- | --- | --- | --- |
| `88827692` | `run.py`, seed 1 | 5 | 51,191 | 7 cuts and a pause | the finding |
| `3a784016` and the fix | `run.py`, seed 3 | 6 | 175,991 | 12 cuts, 2 pauses, and 4 stops, of which 2 harmed disks | held |
| the same | `run.py`, seed 5 | 5 | 79,211 | a kill of all, 3 pauses, 2 paused clients, and a loss of two disks | held |
| the same | `leaver.py` | 5 | 20,206 reads, 3,420 pairs of updates | 30 cuts | held |
| `fd831ad7` | `run.py --sparse`, seed 8 | 7 | 157,241 | 10 cuts, 5 pauses, and twice a restart followed by a loss of two disks | held |
| `fd831ad7` | `run.py`, seed 11 | 5 | 80,716 | 11 cuts, 3 pauses, 3 paused clients and a kill | held |
| `94a9559e` | `run.py`, seed 21 | 5 | 133,187 | 10 cuts, 2 pauses and 2 kills | held |
| `94a9559e` | `leaver.py` | 5 | 15,083 reads, 2,280 pairs of updates | 20 cuts | held |

A producer's batch counts as two calls: its sending and its outcome. After the fix, 1,939 ordered queries were judged.
The cluster was always healthy again within 51 s. But in the worst run no read was fresh for 70 s, around the kill of all, and in another for 35 s. No control says how much of that was the machine.

**Can the check fail?** `doctor.py` falsified a record in twelve ways, and each was caught. One build had four faults at once: the mutants `acknowledge-under-a-leavers-lease`, `show-an-epoch-before-it-has-spread` and `forget-a-lost-nodes-producers`, and an owner that ignores turns.
`run.py` caught none of them in five cuts. Its readers got few answers from the leaver, probably because it cuts host by host, too slowly. So `leaver.py` was written.
In 15 cuts that found 144 reads that lacked an update, and 19 pairs out of order. **Neither script caught the other two mutants,** so these runs say little about epochs shown too early, or about a lost node's producers.

In the second run, 1,901 unmarked rows lacked events that producers had been given up to 3.6 s or more before. All came from one fault, which cut those producers' machine off.
The narrower P6 allows that for a silent producer, unless its own node was the one that was lost. The record does not say which node that was.

## The changed tests

The old forms of the changed scripts were run on the new code. Those that gained `endLongDelays` or a wait were also run with 40 seeds, to see whether the change hides a regression.

| seeds of 40 that fail | old test, old code | old test, new code | new test |
| --- | --- | --- | --- |
| `PatienceTest.threeLate…` | 5 | 2 | 0 |
| `RollingRestartTest.partitionsMove…` | 8 | 7 | 0 |
| `UnloadableJobTest.aNodeGoesOn…` | 14 | 10 | 0 |
| `CommittingTwiceTest.aPause…` | 7 | 0 | 0 |
| `StaleReadsTest.aPauseThatBegins…` | 2 | 4 | 0 |
| `StaleReadsTest.inputThatIsBeingRouted…` | 0 | **40** | 0 |

| test | verdict |
| --- | --- |
| The first five above | Milder, but the old tests were wrong: they passed by the luck of their seed. No regression is hidden. `partitionsMove…` also counts from the drain's record now, which allows the first move a little more time. |
| `StaleReadsTest.inputThatIsBeingRouted…` | **Eased.** The whole class now sets `suspect-after` to 1,100 ms. With the default, input that meets a pause of 300 ms at a tick is no longer readable 180 ms later. That fits the planned quicker suspicion, and is a cost of it. The class's other 28 cases also pass with the default. |
| `FencingTest.shortPauses…` | **Eased,** from 300 and 550 ms to 100 and 180, as planned with quicker suspicion. The old lengths keep a weaker test: nobody is removed, and all return. |
| `FencingTest.theFollowers…`, `CurrentJobTest.anEpochIsConfirmed…`, `EpochSpreadTest`, the mutant `activate-under-a-lease` | Planned with R16. `FormerOwnerTest`, `R16Spread` and four new mutants have what clients see. |
| `FormerOwnerTest` | As strict for clients. The refusal is now required once an epoch has spread. Without the new balancing, one case's node is never fenced, so that case could not start. |
| The silent producers and lost senders of `StaleReadsTest` and `HeldUpProducerTest` | Planned with P6. Each exception has a new case. |
| `RepeatedFaultsTest` | As strict for clients. The old test wanted three more epochs from a cluster that is now healthy, right and idle by then. The expected failure passes at 500 ms, is asserted there, and remains at 50 ms. |
| `CheckpointPaceTest` | The same limits. The node now loses its disk, since repairs wait for a restart, as planned. |
| `R14Kept` | Narrower: it skips a partition while a restarting node is awaited. That follows from the same plan. The fault `losetwo` tries the rest from outside. |
| `ScanUnderChangeTest` | As strict. Both cases check every row, and the second requires the newer epoch. |
| `RequestIdsTest` | As strict. Released entries are kept where its new stand-in is, and `ReleasedDataTest` retries real ones. |
| `StandbyTest`, `OverflowBesideEventsTest`, the rest of `RollingRestartTest` | As strict. The old forms still pass. |
| `SlowSyncsTest`, `P6Fresh`, `LostProducersTest`, `TwoBrokersTest`, `OffHeapFormsTest`, `PlainJsonTest`, `FramesTest` | Stricter or wider. |
| `ScaleTest`, `LimitsTest`, `RespReadsTest`, `WideReadsTest` | As strict, at the new linger and limits. `EXISTS` no longer fetches a row, so other commands stand in. |
| `CommitGroupPaceTest`, `PacingTest`, `PollCyclesTest`, `HeadroomTest`, `StarvationTest`, parts of `PacketsTest` and `WorkerPoolTest` | Gone with their mechanisms. They tested pacing, and no promise. |
| `MemoryAccountTest` | As strict: the same limits, in a process of its own. |
| `KafkaSinkTest.aFollowerKeepsItsNow…` | As strict: a failing client now ends the run. A misnamed output no longer writes the cursor file. |
| `CommitGroupsTest` | New, and only reformatted since. It keeps the case of a lone caller, who must not wait. |
| `format-5.txt` | A component's name differs, and no byte. |
| `DialectTest` | It has lost its case of a reply that comes after its read was given up. That concerns only `bench`. |
| The other tests of the client, the gateway, the node and storage | Only new signatures and messages. |

`run-tests` leaves four new system tests of jobs and feeds out unless `long` is named, so CI does not run them.

## Not checked

Power cuts and unsynced data; slow or full disks; Kafka, named jobs, feeds, timers, deploys, backups and released clients; whether a query's rows are the true first ones;
the default 4,096 partitions; clusters large enough to relay; and loads near the target, at which nodes gather requests for long. Nothing counted whether a standby or a borrowed copy gave an answer.
