# A witness for reads without a token

## The problem

A node that has died or paused may only be cut off, and may still answer reads under its read lease of 700 ms. So two things waited for that lease: the answers to updates of the node's partitions, and each new epoch for Redis readers.
[An earlier page](commit-before-the-lease-ends.md) calls that the floor. It is the floor only while one node alone may call a row current. If all nodes but one know a decision, one of any two knows it.

## The options

| option | cost | so |
| --- | --- | --- |
| The port is the witness, and adds its routing version and epoch to each read. | A read that passes only one node needs a round trip to another. That is a port's own rows, borrowed hot rows, `seeingUpdatesOf`, and every client of 0.8.0. Reads, lists, queries and polls all need new fields. | Studied in the simulator, not built. |
| The serving node asks a witness for each batch. | A round trip through two protocol threads for each batch. | Not built. |
| **A witness vouches for 200 ms, and tells the controller that it has.** | 40 small messages a second for each node that serves such reads, however many it serves. | Chosen. No read changes on the wire. |

## The rule

A node that answers reads without a token asks one of three neighbours, in turn, every 50 ms (`Witnesses`). A neighbour that holds a read lease and gives rows answers with the version of its last commit or routing version (`Vouches`).
The vouch counts once the asker's readers are served by that version, and until 200 ms after the question was sent. Such reads pass only under a read lease and a vouch (`WitnessGate`).

Each confirmation of a decision lists the sender's vouches that still run. No vouch outlasts its witness's read lease. So once all nodes but one have confirmed a version or lost their leases, the controller knows when the last earlier vouch for that one ends.
From then on the version has **spread nearly**: the last node either knows it, or has no witness. Updates and reveals wait only for that. A node that has been silent for 200 ms costs no wait at all, and a killed one at most 200 ms from its death.

These still wait for the full spread, since a read lease alone answers them: deploys, maps, the running job, and `Tidetable.whenEverywhere`, which speaks of plain reads too. The Redis port now calls `whenRevealed`.

| trap | what was done |
| --- | --- |
| The nodes that earlier controllers removed may be many. | They are never the one that is excused. |
| A member tells a new controller that those removals have spread. | That means the full spread, and leaves out the takeover's own removals. Otherwise a controller's death would gain nothing. |
| A development server has no witness. | It needs none, and its controller excuses nobody. |
| The controller does not wait for a node without rows. | Such a node does not vouch. No test reaches this guard: the asker would also have to be unaware that its neighbour has no rows. |
| A gate that lets a read pass for lack of a lease could race with the lease's return. | The gate itself refuses the read, or marks it stale. |

## What it gained

Each figure is from one run of 15 nodes. The real ones shared eight cores of a busy machine with the load, and had only the quick compiler. None of these builds had the quicker beat.

| | stale | bad Redis reads | update p99, ms |
| --- | --- | --- | --- |
| `bench/weather kill-10`, as known before, on other cores | | 4.8% | |
| with witnesses alone, four kills | 0 | 0.7% | 39 |
| `bench/weather controller`, as known before, on other cores | 1.4% | | |
| with witnesses, [lookouts](lookouts.md) and an early form of [the quick fence](quick-fence.md), three kills | 0 | 0.9% | 55 |
| `simulate weather 15 60 kills`, with witnesses alone | 0 | 0.03% | 37; at most 305 |
| `controller`, the same | 0.1% | 0.5% | 26; at most 282 |

Later we ran the last release and the whole new build on the same eight cores, seven minutes apart, with the same faults: `bench/weather --seed 7 --seconds 42`. Each is one run, and the builds differ in much more than witnesses.

| last release, then this build | stale | bad Redis reads | slow Redis reads within 1.5 s of a kill | update p99, ms | slowest update, ms |
| --- | --- | --- | --- | --- | --- |
| `kill-10`, five kills | 0, 0.03% | 1.7%, **3.0%** | 112, 9 | 111, 67 | 692, **420** |
| `controller`, three kills | 0, 0 | 2.8%, 1.2% | 199, 50 | 112, 55 | 946, 655 |
| `pauses` | 0.7%, **1.3%** | 0.7%, **2.3%** | | 477, **494** | |

The wait for the lease is gone, but the figures in bold miss their targets. Nearly all slow Redis reads of `kill-10` fell in two seconds, about five seconds after the first kill, when updates were slow too.
Reads with a token took 57 ms at most then, and Redis reads up to 555 ms. We did not find out whether they waited for a witness, or the port's node for a core.
Pauses gain nothing from witnesses, since the cluster waits out most of them. [The reads were traced later](quick-fence.md#why-redis-reads-had-got-worse).

Seeds 0 to 999 passed with witnesses alone, and 2,000 to 2,999 with the whole build.

## What it costs

- A read costs a few more volatile loads for each batch, and no packet.
- A node whose protocol thread stands still for over 150 ms holds such reads until the thread is back, where it used to answer them for up to 700 ms. They wait, and are not refused. Reads with a token are not concerned.
- A node stops asking 10 s after its last such read, so an idle cluster sends nothing more. The next such read waits for one round trip.
- A former owner may now give a plain read an unmarked row that lacks an update which was acknowledged a moment ago. P6 allows that for two intervals, as it does at any owner. `FormerOwnerTest` used to assert the opposite, as a side effect of the wait.
  No client could rely on that: the present owner gives the same unmarked row until the update's epoch commits. The test now asks at once with the update's token too, holds a plain row to an epoch before the update, and still demands the mark after two intervals.

## Checks

`WitnessTest` scripts each unsafe form, and each has a mutant that was seen to fail there: `read-without-a-witness`, `be-ones-own-witness`, `vouch-without-the-routing-version`, `vouch-past-a-lease`, `forget-a-running-vouch`, `excuse-two-nodes`, `excuse-those-removed-earlier` and `inherit-a-nearly-spread-removal`.
`RevealTest` had two scripts changed, since one silent node now holds up a reveal for 200 ms at most. Its pause of 250 ms is back for two nodes, and the lone death of a controller is back with a check of every read for 400 ms.
That case failed at first: a new controller named a moment 4 ms ahead, and was busy past it. It now takes the longest delay.

The last three mutants survived the first scripts. Killing the controller made it a second late node, which hid two of them. And a node that is cut off from the controller cannot be found dead, so it was fenced only when its lease was over anyway.
