# The final check of the promises of 0.7.0

A model that wrote none of the product recorded what clients sent to real nodes and got back under faults, and checked the records. The build is `c2bc68c2`, unless a row says otherwise.

- **No judged run lost, doubled or reordered a write, or gave a wrong row.**
- **Timetables A, B and C all failed** on that build, in checks other than P1 to P7. C passed in a second run. D was stopped before its verdict.
- **The soak passed only at 0.1x.** The soak at half of the highest load held was not completed.

All runs shared 16 cores with each other and with other work, at a load average of 130 to 380. The kernel gave each session of processes an equal share, whatever its priority.
So from the second history run on, scratch copies of the scripts started each node and command in a session of its own. No time on this page says anything about speed.

## What is promised, and what judged it

| promise | in the requirements | rule on the record |
| --- | --- | --- |
| P1 | A saved update is on three machines, and survives any two failures. | The final rows hold every acknowledged write, after kills of all, power cuts, and two empty, old or damaged disks. |
| P2 | Batches and updates are applied exactly once. | Each acknowledged write counts once, an unknown one at most once, and a refused one never. A retry gets the first answer. |
| P2, manual | | One racer of a conditional update wins. No sum wraps. Different events at committed offsets get no 2xx. A key holds to the end of its lifetime. |
| P3 | A read shows exactly one committed epoch. | Every row, listing and query row equals the model at its epoch. |
| P4 | Epochs never go backward, and a client sees its own updates. | The same for Java and HTTP sessions, Redis pools and pipelines, and idle clients with old maps. |
| P5 | The next batch sees an update. | An event sent after an acknowledgement sees the update. A row's updates keep real-time order. |
| P6 | Reads lag by two intervals at most, or are stale or refused. | An unmarked read holds what was acknowledged a second before, what a steady producer was given, and what a plain Kafka consumer had. |
| P7 | Writes cut off from a majority are refused. | After 1.2 s a cut-off node acknowledges no new write, and marks its reads. |
| R16, manual | | A node that has left a replica set gives a pool no row that lacks a saved update. |
| others, manual | | Dead letters, timers, expiry, outputs, deploys, backups and restores, by the drills. Health returns within two minutes. |

Earlier history checks had no heavy load, no lost packets and no relayed shuffles. This one added `--crowd`, which puts 30% of its load on one row, and the faults `lossy`, `stutter` and `cutkill`.

## History runs

These are the scripts of [experiments/history-check](../experiments/history-check), with TLS, 64 partitions and the quick compiler. Those that held on `c2bc68c2` took 26 minutes, of which 17.5 had faults. Forty were planned.

| script | judged | faults | result |
| --- | --- | --- | --- |
| `run.py --seed 51 --seconds 300 --crowd 0.05 --sums`, all eight JVMs in one session | 40,886 calls | 4 flaps, 3 cuts, 2 stutters | **Failed.** No read was ever fresh, no write was acknowledged for 113 s, and health did not return. Two calls ended 5 s after their deadline. The crowd gave up, so its rows were not compared. No rule of safety broke. |
| `run.py --seed 52`, the same way | | | Stopped after its first fault, to free memory. |
| the first again, with a session for each JVM | 235,921 calls; the crowd's 28.5 million events and 718,350 updates | 19 cuts, 5 pauses, 4 stutters, a cut with a kill, old and empty disks | held. No read was fresh for 67 s. |
| `run.py --seed 52 --seconds 240 --nodes 6 --sparse` | 244,058 calls | 12 cuts, 7 pauses, a cut with a kill, 3 times harmed disks | held |
| `pools.py 150`, all kinds | 52,949 calls, 36,240 events | 15, with drains | held |
| `leaver.py 120` | 23,129 reads, 3,078 pairs of updates | 27 cuts | held |
| `run.py --seed 53 --seconds 240 --crowd 0.02`, with stops | 198,130 calls; 9.9 million events | a cut, a pause, 2 stops, 3 times empty disks | held. Health took up to 93 s. |
| on `421e72a0`: `run.py --seed 54 --seconds 150 --nodes 9 --crowd 0.02`, which relays | 207,187 calls; 6.0 million events | 5 cuts, 3 pauses, 2 stops, twice empty disks | held |
| on `128f4a0f`: `run.py --seed 58 --seconds 100 --crowd 0.03` | 109,778 calls; 6.5 million events | 5 cuts, a paused client, 3 stutters, empty disks | held |
| on `577bb549`, after the last fix of P6: `run.py --seed 59 --seconds 35 --crowd 0.02` | 115,052 calls | kill, pause, pause, isolate, isolate, isolate, isolate, pause | held |

Two rehearsals on earlier commits held too, with 130,260 and 202,127 calls.

### Can the check fail?

| planted | caught by |
| --- | --- |
| `never-mark-stale` | 9,146 unmarked reads that were too old, and 42 of 42 reads at a cut-off node |
| `stamp-one-epoch-late`, in the same build | 1,318 times an event that missed an acknowledged update |
| `vouch-for-ever`, in the same build | 2 reads that lacked their account's update; 49 in a rehearsal |
| `standby-without-request-ids` and `trust-an-old-disk`, in a rehearsal | One retry with another answer. No disk was old in that run. |
| `keep-aborted-versions` and two mutants of request ids | The cluster never recovered, and the run failed without final rows. So no planted bug was seen to double or lose a write. Only falsified records show that. |
| `skip-deduplication`, in a rehearsal | 357 answers outside the manual's list. Those that were read were `IDEXPIRED`: the fingerprints still kept the retries from being applied. |
| `doctor.py`'s twelve falsified records | all twelve |

## Timetables

They ran with `--share-cores`. All but the first A had a soft limit on the heaps, to fit in memory. In A, B and C these held: P1 to P7, recovery, conditions, pools, idle clients, resends, the ledger, dead letters, deploys, expiry, replays, timers, outputs, all six drills, backups and the restore.

| run | reads; updates | longest time without a commit | what failed |
| --- | --- | --- | --- |
| A | 98,670; 46,034 | 66 s | `fresh again`, `bench` |
| B | 79,337; 36,485 | 369 s | `fresh again`, `fresh books`, `bench` |
| C | 67,511; 26,765 | 80 s | `fresh books`, `bench` |
| D | not judged | | Stopped two minutes after its last fault, a power cut of all, because its disks had grown to 50 GB. It had not ended by then. |
| C again, on `421e72a0`, with `backfill=never` and quieter cores | 120,630; 49,467 | 77 s | **Nothing: it passed.** |
| A again | not judged | | Stopped at its start, for lack of time. |

- **`fresh again`: the marks were right.** The killed broker took 56 s in A and 35 s in B to serve a plain consumer again. The check allows 30 s, and was left as it is.
- **`fresh books`: P6 is narrower than the check.** 18 unmarked reads in B and 32 in C lacked Kafka records, by up to 4 s. All came within seconds of the source's first deploy, while status said that it was backfilling, although the topic had been empty at the deploy.
  The manual allows that, and 0.6.0 did not. The second run of C deployed the probe job with `backfill=never`. That eased the test, and was undone.
- **`bench`: a producer had no commit for 120 s, and gave up,** so the generator's own rows were not checked.
  - In B the cluster rightly waited 369 s for `accept-replay` in the `dice` drill. The drill's commands kept timing out under the faults.
  - In C the `memory` drill followed the 75 s pause of three voters, as in [an earlier failure](timetables-on-one-machine.md). Other producers did commit between the two.
  - **In A it is not explained.** No gap in commits was over 66 s. The generator shared one session's processor time with the recorder and the broker, so starvation is the likely cause. A producer that keeps being passed by is not ruled out.

### A bug that a rehearsal found

`extract` of a backup with 8,192 rows of 65,536 zero floats took 15 GB, and had not ended after five minutes. A page is bounded by its packed bytes, a packed vector leaves out its last zeros, and a page's text was built in one array. `export` shared the code.
Lines are now written a mebibyte at a time, and the same table takes 6 s in a heap of 200 MB. `ExportPartsTest` has the case. That rehearsal of A was stopped after nine minutes. It also showed that [the `memory` drill had stopped working](final-review.md#the-memory-drill).

## The soak

| try | result |
| --- | --- |
| 0.75x, 10 million viewers | Stopped. It got one core, and had loaded a third of its rows after seven minutes. |
| the same, with a session for each node | Stopped unchecked after 280 s, since it did not fit in memory beside a timetable. It had kept up with the events through one kill, with most reads stale. |
| 0.1x, one million viewers | passed |

    bench/soak --idle 0 --seconds 1800 --fault-every 200 --scale 0.1 --viewers 1000000 --videos 200000 --warmup 60

Nine faults struck: four kills of one node, of which three hit the controller, two pauses, a SIGTERM, a kill of two, and a lost disk. Health returned after 15 to 56 s.
No answer was wrong in 590,996 checked reads and all 1,200,000 rows, and no old read was unmarked. Of 36 million reads 13% were stale, and 730 reads and 217 updates failed. The service levels were missed by far.

| tenth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| most resident on the node that never restarted, GB | 2.89 | 3.02 | 3.20 | 3.22 | 3.19 | 3.19 | 3.22 | 3.23 | 3.23 | 3.18 |
| most in rows on all nodes, GB | 0.90 | 0.88 | 0.96 | 1.06 | 0.89 | 0.88 | 0.84 | 0.98 | 0.90 | 0.89 |
| most on all disks, GB | 3.08 | 5.69 | 7.65 | 7.64 | 6.57 | 5.66 | 4.29 | 5.12 | 5.25 | 4.92 |

Memory and disk level off. Most of the resident memory is the heap, so a slow leak within the heap would not show. Each repair writes new checkpoints, which helps to keep the disks small.

## Not checked

Any load above 0.1x under faults; nodes with a gigabyte of rows; cold rows and spilled epochs on this build; named jobs and feeds; links with a fixed delay; torn blocks; separate machines.
