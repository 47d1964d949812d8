# The independent check

## Method

The checker in `faults/` was written from the documents alone, by a model that wrote none of the product and did not read its source.
[outside-check.md](../docs/outside-check.md) describes the load and the checks.

It ran on one shared machine through `faults/run`, and on seven two-core virtual machines with TLS and an eighth for the clients.
The load is light: about 700 events, 120 updates and 150 reads a second on 206 rows. Checkpoints came every 1 to 20 s, so
that faults hit them. No disk was harmed until every node's status showed three copies again, and never more than two at once.

## The first round

**No violation of P1 to P7 in 577 faults, 263 of them on separate machines.** Every run recovered by itself. On the machines
that covers 934,605 events, 169,943 updates and 220,095 reads. The last commit checked is `2994dd3`, with 160 of the faults.

| commit | where | partitions | faults | aimed at | longest time without a commit |
| --- | --- | --- | --- | --- | --- |
| `627f370` | 5 processes | 64 | 11 | | 18 s |
| `627f370` | machines | 256 | 34 | a random mix | 13 s |
| `f482b11` | 5 and 6 processes | 64, 16 | 50, 50 | | 28 s, 33 s |
| `f482b11` | machines | 256 | 26 | clocks, full disks, flapping | 22 s, with all disks full for 20 s |
| `623728e` | machines | 4,096 | 29 | a mix, beside `bench` at 40,000 events/s on 350,000 rows | 84 s, over many faults |
| `35bc855` | machines | 4,096 | 12 | faults far apart | 15 s |
| `35bc855` | machines | 128 | 30 | power cuts of all, with two disks harmed | 20 s |
| `35bc855` | 5 processes | 8 | 127 | small epochs, and `suspect-after` of 700 ms | 16 s |
| `545627a` | machines | 128 | 46 | SIGTERM, and partial partitions | 6 s |
| `25d5710` | machines | 4,096 | 2 | crawling disks | 7 s |
| `2994dd3` | machines | 256 | 84 | all but lossy links | 18 s |
| `2994dd3` | 5 processes | 64 | 76 | | 10 s |

| fault | machines | of those, on `2994dd3` | one machine |
| --- | --- | --- | --- |
| power cut of one node; of two, half a second apart; of all | 24; 4; 24 | 7; 2; 4 | |
| partition: minority, split, one-way, two nodes only, flapping, all apart | 63 | 23 | |
| kill or SIGTERM of one or two nodes, the controller too | 43 | 16 | 51 |
| kill of three voters; of all | | | 25; 54 |
| pause of one or two nodes; of three voters | 28 | 10 | 26; 27 |
| kill or pause during recovery | not counted apart | | 26 |
| an empty or old disk, or a flipped, cut or missing file | 45 | 15 | 105 |
| slow disk; full disk | 18; 4 | 4; 2 | |
| slow or lossy link | 8 | | |
| clocks stepped an hour, some each way, and back | 2 | 1 | |

Each harmed disk counts as one fault, also when it came with a power cut.

## The checker can fail

`faults/test_promises.py` doctors a record for each promise. Four of the simulator's mutants, built into real nodes, were each caught
within six faults:

| mutant | chiefly caught by |
| --- | --- |
| `skip-deduplication` | P2 |
| `keep-aborted-versions` | P3, on the record of a run that was stopped at a time limit |
| `stamp-one-epoch-late` | P5 |
| `never-mark-stale` | P6 |

## Findings

None is a wrong answer.

| finding | state at `2994dd3` |
| --- | --- |
| One disk at 10 operations a second held the whole cluster to an epoch every 3 s for all 35 s, and its node was never set aside (`35bc855`). | Half mended. On `25d5710` it is set aside after 4 s, but rejoins while still slow: three times in 35 s, with gaps of up to 6.5 s. At 25 operations a second it rejoined and held epochs to 1.0 to 2.3 s. |
| With 4,096 partitions, two-core nodes and `bench` running, recovery from one lost node took 5 to 7 s, so a fault every 5 to 8 s left 142 epochs in 290 s (`623728e`). Under the light load alone one lost node cost 1.4 to 2.3 s. | Loading was changed in `2a5bc90`. Not measured again. |
| `status` is unhealthy, with partitions "recovering", during planned moves (`35bc855`). | Not checked again. |
| A stack trace in the log when a peer hangs up during its admission. | Changed in `2994dd3`. |
| `TIDETABLE_JAVA_OPTS=-Xmx1g` alone stopped a node from starting, since `SoftMaxHeapSize` is larger (`f482b11`). | Not checked again. |

## Wrong guesses

- The first checker took the `epoch` in an answer to events as the one that took them, and reported hundreds of false violations.
  For a resend it is only an upper bound: one batch was answered with 5 and with 8. Comparing totals alone would have hidden
  errors of order. Instead each batch now writes a mark row, its epoch is found from reads, and every field is still compared.
- The first short run for CI restarted all five nodes on two cores. On two cores shared with other work, the JVMs took 52 s to start
  and the run missed its two-minute limit for recovery, with no wrong answer. On two free cores it passed in 125 s. That fault was
  then left out of CI, which was wrong, and it is back. CI's run does without the optimising compiler.

## The second round: Kafka, jobs, expiry and restore

The first round left out half of what the documents promise. Fitting Kafka, two jars and expiry into the Tidewater model would have
meant finding every record's epoch. Instead a probe job keeps a ledger in which each stream has its own accounts and a row that counts its
entries, so each read can be judged alone. What Kafka holds is taken from a plain consumer, not from what the producer sent.
`faults/test_probe.py` doctors a record for each new check.

All of these runs were on one crowded machine, and three were in network namespaces with TLS and real partitions. They are few and short.
[The fixes](independent-check-fixes.md) have a page of their own.

| finding | found at | state |
| --- | --- | --- |
| After a restart of all with one voter gone, `status` and `retire` were both refused, so the cluster never came back. | `00944c4` | Mended in `9c6c803`, and seen to work. |
| `accept-replay` did not free a planned move whose warm-up had replayed to another digest. Status stayed unhealthy. | `00944c4` | Changed in `ed00c36`, and not seen since. |
| **A dead letter was lost.** Epochs start again after a restore, so a new letter took a restored one's key. | `35ad681` | Changed in `f3dd16f`, and not seen since. |
| **P6 was broken with Kafka.** Just after the nodes changed, reads up to 18 s behind the topic were not marked stale. | `35ad681` | Changed in `917cce9`, and not seen since. |
| Code that hung on the controller's only worker kept any mended jar from being deployed. | `f3dd16f` | Changed in `4f52930`. Hangs were freed since, but none is known to have hit the controller. |
| **P1, as it was worded.** Status showed full copies while two control seats were still those of retired machines. One more lost disk then stopped the cluster for good. | `9c6c803` | Changed in `275bb50`. Three retirements, each followed by harmed disks, passed since. |

Between them, two later runs passed every drill, a restore and the loss of three machines: 11 faults on seven nodes in namespaces
(`ea3f76a`), and 13 on five processes (`284a349`).

Two runs on four cores shared with other work missed the limit for recovery, with no wrong answer. In one, nodes kept expelling one
another for four minutes (`b21106d`); the cause was not shown. In the other, faults came faster than nodes could restart (`76a8dde`).

Two checks were changed after they had failed a run:

- The words by which status names a loss had been guessed before any was seen. Status did name the partition and its machines.
- With faults on a timetable, a drill's two minutes ran while faults still struck. They now count from the last fault.

## What this does not show

- **The store's own fsyncs.** These power cuts drop unsynced buffered writes, which tests the control log and file metadata. They keep direct
  writes and tear no block, and the store writes directly. Only the simulator's `write-without-fsync` mutant covers that, until a
  run with `disk-io = buffered`.
- **A prompt refusal under P7.** Of 373 tries through cut-off machines none was acknowledged, but most timed out in the client or found
  the node down. Eight got 503 and eight 504, since the HTTP port tries for 5 s first.
- The second round's checks on separate machines, or with a power cut.
- Full load and large state. The Java client is checked only through `bench`.
- Resending dead letters, closing streams, Kafka partitions that are added or expire, a throw in a later stage, and expiry after a restore.
- Three machines lost while writers still run.
