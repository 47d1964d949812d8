# The independent check

## Method

The checker in `faults/` was written from the documents alone, by a model that wrote none of the product and did not read its source.
[outside-check.md](../docs/contributing/outside-check.md) describes the load and the checks.

It ran on one shared machine through `faults/run`, and on seven two-core virtual machines with TLS and an eighth for the clients.
The load is light: about 700 events, 120 updates and 150 reads a second on 206 rows. Checkpoints came every 1 to 20 s, so
that faults hit them. No disk was harmed until every node's status showed three copies again, and never more than two at once.

## The first round

**No violation of P1 to P7 in 577 faults, 263 of them on separate machines.** Every run recovered by itself. On the machines
that covers 934,605 events, 169,943 updates and 220,095 reads. Its last commit was `2994dd3`, with 160 of the faults.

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

## The third round: after the last fixes

A model that wrote neither the product nor the checker ran it again, from the documents alone. Every run was given all six drills, a restore
and `bench`, with the default JVM options. The machines were seven two-core virtual ones with TLS, five of which also ran a node of the cluster
that took the restore, and an eighth for the clients. The other runs shared one machine and kept their data in memory, so they say nothing about disks.

**No violation of P1 to P7 in 490 faults, 187 of them on separate machines, with 58 power cuts.** The last commit checked is `58d7249`, with 193 of
the faults, 102 on machines. **Four of the ten runs failed**, none by a wrong answer: three went too long without progress while faults struck, and one
was the runner's mistake. Three machines were lost at the end of the first five runs and of the one on 7 processes, and every row served then was right.

| commit | where | partitions | `bench` | faults | longest times without a commit | result |
| --- | --- | --- | --- | --- | --- | --- |
| `9e297c0` | 5 processes | 32 † | 0.03 | 56 | 24 s, 21 s | **failed**: no restore, by the runner's mistake |
| `00f54dd` | the same, with the mended runner | 32 † | 0.03 | 55 | 29 s, 23 s | passed |
| `cb8b414` | 7 namespaces, timetable B | 256 | 0.02 | 54 | 62 s, 22 s | passed |
| `0b3a129` | 7 namespaces, timetable A | 256 | 0.02 | 47 | 38 s, 36 s | passed |
| `cb8b414` | machines, timetable B, buffered | 256 | 0.02 | 53 | 110 s, 84 s | **failed**: `bench` gave up |
| `00f54dd` | machines, timetable C, buffered | 32 † | 0.02 | 32 | 24 s, 23 s | passed |
| `58d7249` | machines, timetable B, buffered | 256 | 0.02 | 53 | 137 s, 50 s | **failed**: `bench` gave up |
| `58d7249` | machines, timetable A | 256 | 0.02 | 49 | 46 s, 44 s | passed |
| `58d7249` | 7 processes | 64 | 0.05 | 50 | 48 s, 44 s | passed |
| `58d7249` | 5 processes | 32 † | 0.15 | 41 | 64 s, 55 s | **failed**: a drill missed its two minutes, so no restore was tried |

† Lineage in two parts was found in the nodes' files. At 0.03 and below, `chunk-size` was 64 KiB to bring that about.

The runs on processes wait for a whole cluster before each fault. The timetables do not, and the times without a commit also include the
drills that halt epochs on purpose. In namespaces a power cut is only a kill, and slow disks, full disks and clock steps are left out.
Buffered means `disk-io = buffered`, with which a power cut drops the store's unsynced writes.

| timetable | a fault every | power cuts of all; of one | partitions | kills, SIGTERM, pauses | harmed or foreign disks | others |
| --- | --- | --- | --- | --- | --- | --- |
| A | 5 to 18 s | 3; 7 | 6 | 16 | 12 | a retirement, a slow disk, a full disk, two clock steps |
| B | 5 to 17 s | 4; 11 | 6 | 16 | 14 | a retirement |
| C | 12 to 35 s | 6; 12 | 1 | 3 | 8 | |

Kills of the broker make up the rest. On the machines, one of A's faults for the controller found none, and is not counted.
C was added because most of B's later power cuts hit a cluster that had not committed since the one before.

| finding | state |
| --- | --- |
| **Faults can come faster than slow machines recover.** Under B, no epoch committed across two or three power cuts of all and the faults between them. `bench` gives up after 120 s without progress on its input, so its rows went unchecked. Every other check held, and the cluster came back by itself. | Open. On these machines a power cut of all costs about 20 s, and B allows 15 s. |
| In that time, slow nodes that no fault had hit were expelled again and again, often 1.5 s after their admission: one of them 11 times in 100 s (`cb8b414`). | Changed in `0b3a129` and `58d7249`. Live processes were then expelled 17 times in place of 29, four times with no fault as the cause. The times without a commit did not shrink. |
| A backup from after a rollback holds a field that its job lacks, and `restore` refused it, as documented. The error does not name `--ignore-unknown`. | The runner passes that option since `bd69587`. No check changed. The repeat may not have met the same case, since timing decides. |
| At 300,000 events a second, the `dice` drill did not get its 26 commits in two minutes, in which all nodes were killed three times. The last two runs shared 14 cores, at a load average of 70. Once the faults stopped the cluster caught up, and `bench` found every answer right. | Open, and not repeated on free cores. |
| A stack trace in the log when a connection arrives just as a node exits. | Seen twice. |

## The fourth round: loans, shadows and Ratis 3.3.0

The checker gained hot readers, JSON in several spellings, and a topic that is made again. For this round its keeper, a model that wrote none
of the product, also read the product's source, to follow up the findings below. These runs of `c1afa15` had five processes on four cores, with data in memory.

| faults | beside them | longest time without a commit | result |
| --- | --- | --- | --- |
| CI's 7, twice | three drills | 12 s | passed |
| 8 pauses, 5 of three voters | `bench` at 0.02 | 10 s | passed |
| pauses of three voters for 15 and 70 s, and of fewer nodes for 35 and 70 s | `bench` at 0.05 | 75 s | passed |
| 6 pauses and 2 kills | `bench` at 0.15 | 13 s | passed |
| a mix of 15 | `kafka`, `topic`, `dice`, and `bench` at 0.02 | 23 s | passed |

One more run, of `2690911` on seven processes with TLS, passed every drill, a restore and the loss of three machines, under 11 faults of nodes.
`backup` of `249f487`, run against new nodes, gave the same four rows and three streams as the new command.

| finding | state |
| --- | --- |
| In an earlier run, three nodes were noted as gone after a pause. Its logs and command are lost. | **Unexplained.** No process exited by itself in the runs above, with 22 pauses. A run's record now names such a process and its exit code. |
| After a pause of over 60 s, Ratis closes its server. Three voters did so at once, and the cluster had to found a new generation of the control log. | It came back by itself in 5 s. That way needs [every voter](../docs/contributing/control-log.md#when-no-quorum-is-left), so with a further one down it should wait, which was not tried. |
| **The check of P6 missed a node that marks reads 78 ms late**, at 1,053 ms. When epochs stall, most readers are waiting for the silent node, so few reads fell near the limit. | Sentries now read through that moment. The same mutant and faults then gave 16 violations. In the product's own runs, the oldest unmarked read of the three records measured lacked a write acknowledged 947 ms before. |
| Under faults, unmarked reads lack events that were *sent* up to 10.7 s before, and acknowledged later. `bench` was reported to have seen one of 1,053 ms, whose record is lost too. | No violation is shown, since P6 counts from arrival. The longest waited in a paused node's socket. But some, of up to 5.2 s, had gone to the HTTP port of a node that ran throughout. That port is a client, which may try other nodes, and its waiting does not make reads stale. |

So from outside, P6 is checked for whole epochs, to within the time that an update takes to be acknowledged. One event that a node holds back while epochs go on
is checked only by the simulator, which sees arrivals (`ignore-the-backlog`).

### On separate machines

Seven two-core virtual machines (AMD EPYC) with TLS and 256 partitions, five of which also ran the cluster that took the restore, and an eighth for the clients.
Each full run had all six drills, the Redis protocol, a restore and `bench`. Three machines were lost at the end of the first two, and of B on `44fe15a`.

**No wrong row and no lost or doubled write in 212 faults. But four of the five full runs failed, and none of `44fe15a` passed.**

| commit | timetable | `bench` | faults | power cuts of all; of one | partitions | harmed disks | longest times without a commit | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `b7664e2` | B, buffered | 0.02 | 54 | 4; 11 | 6 | 12 | 46 s, 39 s | passed |
| `7c011f9` | A, direct | 0.02 | 52 | 3; 7 | 6 | 6 | 35 s, 34 s | **failed**: P6, by `bench`'s old reads |
| `7c011f9` | B, buffered | 0.02 | | | | | | broken off to check the fix, with no verdict |
| `44fe15a` | A, direct | 0.02 | 50 | 3; 7 | 6 | 6 | 56 s, 49 s | **failed**: `bench` gave up, and a drill missed its time |
| `44fe15a` | B, buffered | 0.02 | 49 | 4; 11 | 6 | 10 | 123 s, 70 s | **failed**: `bench` gave up |
| `44fe15a` | faults 35 s or more apart, buffered | 0.05 | 7 | 1; 1 | 1 | 1 | 81 s, 35 s | **failed**: old reads, by up to 54 ms |

The last run also paused three voters for 75 s. They kept their seats in the same generation of the control log, and input committed again some 5 s after they woke.

The scripts of the third round's timetables are lost. A and B are like them, but a fault that harms a disk gets 6 s more run-up, and there is no foreign disk.
So a pass does not show that the old B's failure is mended. A disk was harmed, or a node retired, only while status was whole, and the counts are of the faults that struck.
With three machines lost, one run refused four of the 206 rows, and every row that was served was right.

| finding | state |
| --- | --- |
| **Reads were not marked stale while producers were 109 s behind.** After an outage, `bench`'s producers had 2.8 million events to catch up, and were being committed epoch by epoch. About 2,900 reads in three epochs were unmarked. [The manual](../docs/clients.md) says that they are stale until the producer has caught up. | Changed in `44fe15a`. A node forgot a producer's lag once all batches that it held of the stream had committed, and after a late epoch the next tick comes before the next batch. A simulator script with one late epoch gave 959 ms of unmarked reads, and none without it. |
| **The checker printed `held` for that run.** `bench` lists old reads apart from wrong answers, and the checker read only the latter. | An old read now fails a run, and that record with it. Earlier runs may have hidden the same. The run of `b7664e2` had no old read. |
| **Faults still come faster than these machines recover.** Under A on `44fe15a`, three power cuts of all and the faults between them left about 20 epochs in 175 s. `bench`'s rate then fell by a tenth, so two of its 20 producers seem to have given up after 120 s, though other streams committed in that time. Under B nothing committed for 123 s, across the `dice` drill's halt and two power cuts of all. In both runs `bench`'s rows and old reads went unchecked. | Open, as in the third round. The cluster came back by itself, and every other answer was right. The likely cause is that the machines slowed down: from run to run, a node took a median of 3.8, 4.8, 5.4 and 5.6 s from its start to listening. `44fe15a` changes only when reads are stale, but the two commits were not run alternately. |
| In that run the `dice` drill was failed at the moment that the faults ended. `faults/record` gives a drill that has already waited two minutes none of the two that [the manual](../docs/contributing/outside-check.md#on-separate-machines) allows from then. | Open: the checker is stricter than it says. It was not changed, and the run failed anyway. |
| In the last run, unmarked reads of three epochs lacked events that `bench` had sent 1,005, 1,017 and 1,054 ms before. All its rows were right. Its producers were up to 99 s behind, and those reads were all marked. | Open. The servers and the clients' machine had no processor time to spare. The way to a node may have taken more than the 25 ms allowed for it, which cannot be seen from outside. It misses the service level, which counts from sending. |

### Does the manual's P6 still say what the design promised?

Without a fault it does. Under faults it says less. The design marks a read stale if it may lack anything that *reached the cluster* two intervals before. The manual counts only what a member holds.
Nobody can count input that went with a dead or cut-off node. But an HTTP port is part of a living node, and its waiting could count.
On the machines, unmarked reads lacked events that had been posted 9.2 s before to a cut-off node, and 2.0 s before to a node that no fault had hit. None of those had been acknowledged.
Before any fault of a node, the figure was at most 1.15 s. It includes the time to connect on crowded machines, so it shows no violation.
Nothing seen on `44fe15a` contradicts the manual's wording, but its opening "at all times" holds only with the exceptions below it. It also does not say that a stall is estimated, from one thread's timers.
For acknowledged writes P6 held: the oldest that an unmarked read lacked had been acknowledged 942 ms before.

## The fifth round: recovery under repeated faults

The machines and the load are those of the fourth round. Its scripts were lost too, so [the timetables](../faults/timetables/README.md) were rebuilt from the records
of its five runs, and are now kept in the repository. C is its run with faults far apart.

- **Read from the records:** the order, kinds and victims of the faults, the seeds, and the options of `bench`. Times and lengths are right to about a second, and each fault has the earlier time of its two runs.
  Slow steps delay the rest of a run by up to 5 s, then as now.
- **Inferred from logs:** the sides of the splits, the single links, the slow disk's victim, the second cluster's 64 partitions, and `memory-limit`, from the rows that the `memory` drill had made.
- **Guessed:** 20 operations a second for the slow disk, the direction of the one-way cuts, `checkpoint-age` (as in `faults/run`), and half a second before a restart.
- **Perhaps harder:** five faults were plain kills in both old runs, but had the run-up of a harmed disk (A at 398, 488 and 500 s, B at 474 and 528 s). They now harm it if status is whole.
  That makes 12 in A and 14 in B, as in the third round.
- **Not the same:** B's empty disk at 107 s was meant as an old one, but struck as an empty one in both runs. Which file is damaged is drawn anew, and the hosts differ from run to run.

`faults/record` was left as strict as it was, and the manual now says what it does: a drill's two minutes count from the start of its wait, but do not run out before the faults end.

**No wrong row and no lost or doubled write in 326 faults. But five of the eight runs failed, among them two of the three of `8f432d6`, the last commit checked.** No failed run was repeated.

| commit | timetable | faults | harmed disks | median start of a node | longest times without a commit | result |
| --- | --- | --- | --- | --- | --- | --- |
| `71307f6` | A, with `memory-limit` wrongly at 16 MiB | 46 | 6 | 4.3 s | 164 s, 32 s | **failed**: `bench` gave up |
| `71307f6` | A | 45 | 6 | 4.2 s | 56 s, 52 s | **failed**: old reads in two epochs, of 1,013 and 1,276 ms |
| `9f41682` | B | 45 † | 10 | 4.1 s | 80 s, 68 s | passed |
| `9f41682` | A | 44 | 7 | 4.0 s | 96 s, 51 s | **failed**: `bench` gave up |
| `b664ba3` | A | 46 | 10 | 3.2 s | 52 s, 34 s | passed |
| `8f432d6` | A | 46 | 12 | 3.0 s | 34 s, 34 s | passed |
| `8f432d6` | B | 48 | 12 | 2.9 s | 41 s, 37 s | **failed**: the `dice` drill missed its time |
| `8f432d6` | C | 6 | 1 | 3.4 s | 79 s, 27 s | **failed**: old reads in one epoch, of 1,069 ms |

The counts leave out the kills of the broker. A fault for the controller does not strike while there is none. Both runs of B ended with three machines lost,
and served all 206 rows. C's 79 s include its pause of 75 s. The last six runs had the same machines, but the commits were not run alternately.

† The script missed one kill of the controller, whose own status did not name it within 2 s. Later commits' runs ask three nodes.

| finding | state |
| --- | --- |
| In the run with 16 MiB, input was pushed back on for the first 68 s of the 164. In the rest, after a power cut of all, one node was given 147 of the 256 partitions. While it loaded them it was expelled again and again as stalled or silent, and each time began anew. | Changed in `9f41682`, in whose runs no node loaded more than 66 at once. |
| `71307f6` has the code of `44fe15a`, and was run as a control. After one power cut of all, nodes listened 4 to 8 s after their start, had a controller at 16 s and their rows at 28 s, and committed at 37 s, with a SIGTERM in between. | [Worked on](restart-of-all.md). A power cut of all still costs C 26 s without a commit. |
| Its old reads came in the first epochs after a recovery: once from a cut of two nodes, and once from a kill of the controller. | Reads now stay stale for longer after a recovery. No later run found an old read there. |
| Under A on `9f41682`, one of `bench`'s 20 producers had no commit for 120 s. The first epochs after an outage held 500,000 to 900,000 events, where 20,000 are usual, and took 4 s or more on nodes that had just started. So the next fault often aborted them. Twice a node that no fault had hit was expelled just after loading. | Since `b664ba3`, epochs start small after an outage, and `bench` has not given up. The expulsions were not looked for again. |
| **Under B on `8f432d6`, the `dice` drill ran out of time.** It waits for 26 commits, one after another, and began at 440 s. Ten faults followed, two of them power cuts of all, and the last at 548 s. Status was healthy at 566 s. At 567 s the recorder's time was up, and the drill had waited 128 s and had 20 commits. Every other check held. | Open. At its pace then, it lacked about 5 s. The manual's earlier wording would have allowed it two more minutes. The choice to keep the test strict was made before this run, and stands. |
| **Under C on `8f432d6`, an unmarked read lacked an event that `bench` had sent 1,069 ms before.** It came a second after the warm-up, before any fault, and during a deploy. Reads had a p99 of 290 to 480 ms, and `bench` named itself as a bottleneck, with sends up to 709 ms late in that run. Every other check held, and all its rows were right. | Open. From outside, a delay in the client cannot be told from one in the node. It misses the service level, as in the fourth round. |
| Faults still leave a long backlog. Under B on `8f432d6`, `bench`'s slowest event took 119 s from sending to readable, and under A 71 s. | Open. |
| `backup` and `job deploy` waited 56 to 71 s for a node that had been cut off, paused or had lost power, before they said that it did not answer. Run again, they succeeded in the end. | Open. |

### What the three runs of `8f432d6` judged

| promise | judged on | result |
| --- | --- | --- |
| P1 saved, P2 once, P5 next batch | 498,025 events and 117,999 updates, with 51,927 tries by the Redis protocol | held |
| P3 whole, P4 session | 302,251 reads; `bench` checked 1.3 million more, and its 110,000 rows after each run | held |
| P6 fresh, from the acknowledgement | 131,129 unmarked reads; the oldest write that one lacked had been acknowledged 876 ms before | held |
| P6 fresh, from sending | `bench`'s reads | **missed** in one epoch |
| P7 majority | 264 writes through cut-off nodes | held |
| Kafka's records count once, and a throw is one dead letter | 63,316 records and 2,624 letters | held |
| a change of job takes effect in one epoch | 9 changes of jar | held |
| a row expires in the right epoch | 184,066 reads of an expired row | held |
| a backup is one epoch, and a restore goes on from it | 8 backups and 3 restores | held |
| recovery within two minutes | the end of each run, and every drill | **missed** by one drill |

The recorder's own unmarked reads lacked events that had been posted up to 7.0 s before to a node that was cut off or paused, which the manual excludes.
For every other node the most was 1.11 s, against 2.0 s in the fourth round. That includes the way to the node, so it shows no violation.

## The sixth round: standbys, passing over, conditional updates and pools

Its keeper wrote none of the product, but read the protocol's changes, and made the two fixes below. The checker gained racers of conditional updates, Redis pools,
reads of every row while one node is stopped, and faults that pass a node over and then lose two other disks. `faults/test_features.py` doctors a record for each.
`faults/inject` now holds the injector, which had been lost twice.

### On one crowded machine

| commit | run | result |
| --- | --- | --- |
| `0ad5bfd5` | CI's | **failed** P4: two stale reads on new Redis connections were one epoch behind an update of other rows. The wait had been given up on purpose, so [the check was changed](review-of-changed-tests.md). |
| `0ad5bfd5` | 4 nodes passed over, 3 of them with two lost disks; kills and a pause | passed |
| `3c2c5523` | 7 nodes with TLS under `faults/inject`, 6 faults | passed |
| `d849a5e2` | CI's; and a mix of 10 faults on 10 nodes, which relay their shuffles | both passed |
| `28d2e835` | all drills and a restore, no faults | **failed**, by the runner's mistake: the backup came from the middle of `dice`, so the restored job hung as it was told to. The runner now turns the traps off. |
| `28106bb2` | 7 nodes passed over, 6 of them with two lost disks | passed. 30 of 42 reads of every row were answered before the node was passed over. |

Reading found one hole, which was not reproduced. A node that is passed over for pauses or a slow disk has been heard lately, so it did not mark a pool's reads stale, while its heirs
did not wait for it. They now do. Nothing was found in stand-ins, standbys' reads and ledgers, verdicts or relays. Not followed up: a producer whose watermark is refused as
`BUSY` sends no more of them to that node, and a `send` that waits for room never counts as lag, however long it waits.

### On separate machines

`b3c022c7` ran as it was before the formatter wrapped one comment. The runs of each commit went side by side, each on machines of its own. Faults struck within 3 s of their times. The hosts withheld 2 to 12% of the processors' time, and the second set of runs was much slower than the first.
D's data lay outside the reach of a power cut, but for the control log, since that part of the disk had only 8 GiB.

| commit | timetable | harmed disks | longest times without a commit | result |
| --- | --- | --- | --- | --- |
| `7f772b7e` | A | 5 | 49 s, 37 s | **failed**: it stayed unhealthy, with batch time 111 s behind |
| `7f772b7e` | B | 8 | 100 s, 46 s | **failed** in the same way, 159 s behind. P1 to P3 held. The other verdicts were lost, as the machines were wiped too soon. |
| `7f772b7e` | C | 0 | 77 s, 43 s | **failed** in the same way, 77 s behind, and by old reads in five epochs, of 74 to 76 s |
| `7f772b7e` | D at 0.1 | 0 | 71 s, 11 s | passed |
| `b3c022c7` | A | 3 | 101 s, 38 s | passed |
| `b3c022c7` | B | 6 | 84 s, 67 s | passed. With three machines lost, all 206 rows were served and right. |
| `b3c022c7` | C | 1 | 79 s, 44 s | passed |
| `b3c022c7` | D at 0.2 | 0 | 65 s, 39 s | passed, at 236,000 of 400,000 events a second |
| `b3c022c7` | D at 0.1 | 0 | 132 s, 27 s | **failed**: `bench` gave up |

The runs of `b3c022c7` judged 151,000 updates, 430,000 reads, 3,071 races, 3,033 reads by pools and 325 writes through cut-off nodes, besides what `bench` checked.
D's empty disk never struck, since status was not yet whole 55 s after the fault before. One retirement struck, under A on `7f772b7e`.

To size D, like machines with the same rows were driven for 50 s at each load, without faults. At 0.1 and 0.2 they kept up, with some stale reads in 3 of 9 and in 5 of 8 of the seconds sampled.
At 0.3 and 0.4 all reads were stale, though at 0.4 they still took about what was offered. So 0.1 is half of what stays mostly fresh, and 0.2 half of what they take at all.

| finding | state |
| --- | --- |
| **Outages left the cluster unhealthy until an operator ran `accept-clock`.** Each new controller starts batch time from the last commit. | A lag of under ten minutes is [now a note](batch-time.md). That changes only what status calls it: A ended 195 s behind. |
| **Reads that lacked 75 s of events were not marked stale**, for 2 s, some 15 s after C's long pause. No stream committed in the 2 s before. | The cause is inferred, not shown: producers sent a whole window to node after node, which swamped the client's thread until all its watermarks had been silent for 5 s. They now try with one batch. It was not seen in the one run of C since. The first guess was a `send` that waited for room, but 64 MiB last for minutes at that rate. |
| **Under D, nodes reach their memory limit after failovers**, in both runs of `b3c022c7`. Once a node stayed there from its load until the power cut, 55 s later, and no event committed. Its pressure was 0.7 at rest, with 2.2 GB of rows and standbys in 8 GB. | [Mended](memory-limit.md#a-node-that-stayed-at-its-limit): the node had inherited too many partitions, and nothing was levelled while another was passed over. |
| With a gigabyte of rows a node, a power cut of all costs 55 to 71 s. In all three runs a node was passed over for stalled links while all were loading, so others loaded up to 72 partitions in place of 37. | Open. |
| With that state, a failover took 11 to 17 s when partitions lacked standbys and had to be loaded. | Open. |

## The seventh round: outputs and timers

A model that wrote none of the code ran each timetable once on `08b3c330`, side by side, on machines of their own. `280a3ebe` later changed the pace of overdue checkpoints, and was not run.
The changes to `faults/` since `525c0a04` add the checks of outputs and timers, and make none less strict.
Links were cut by routes on each machine that drop packets silently. D's power cuts again reached only the control log. No run lost three machines, and the check of standbys had nothing to judge.

| timetable | faults | harmed disks | longest times without a commit | reads marked stale | result |
| --- | --- | --- | --- | --- | --- |
| A | 46 | 10 | 43 s, 43 s | 66% | **failed**: the second `dice` drill ran out of time |
| B | 48, with a retirement | 7 | 50 s, 31 s | 69% | passed |
| C | 6 | 1 | 79 s, 43 s | 83% | passed |
| D at 0.1 | 6 | 0 | 61 s, 22 s | 63% | **failed**: one violation of P7 in 28 tries |

All other checks held, over 158,000 updates, 440,000 reads, 2,944 races, 119,745 timers, 488,590 changes from outputs and three restores.
The machines were given up before the records were copied. Only the verdicts and the nodes' logs were kept, so neither cause below is shown, and neither run was repeated.

| finding | state |
| --- | --- |
| **A: the drill waited in vain for its 26 commits.** It began 329 s into the run, and three power cuts of all followed, with 43, 43 and 31 s without a commit. It was stopped at 570 s, some 20 s after the last fault was healed. No node logged a differing replay during it, so it seems to have lacked commits, not `accept-replay`. | Open. A drill that has waited two minutes fails as soon as the time for faults is up. The cluster then became whole, and the final reads, `bench` and the restore were right. |
| **D: an update through a cut-off node was acknowledged.** It was sent 61 ms before the end of the cut as recorded, and answered before that end. | Probably the runner's mistake. The `cut` line gave the planned times, counted from the recorder's own start, and the two nodes whose starts are known began at least 25 and 100 ms sooner. The cut-off node's start is not known. The other 27 tries were not acknowledged. A `cut` line should give the measured times. |
| D's earlier failure did not recur: `bench` finished with every answer right, at 163,574 of 200,000 events a second. | Nodes still dropped standbys for lack of memory, and three recorded statuses named a memory limit. |

## Between the seventh round and the eighth

This is as it was reported to the eighth round's checker, who saw no records of it. D passed once on `0849acf9`, with measured times in its `cut` lines.
A failed twice and passed once on [builds in between](restart-of-all.md#where-30-s-go-on-machines-with-two-nodes-each), and the power cuts of the run that passed had drifted from their times. The result of one further pair of runs of A was lost.

## The eighth round: before the release

A model that wrote none of the code ran each timetable once on `079c810e`, side by side, on machines of their own. The nodes ran from the release archive, after `bin/cache-classes`.
The four starts were offset, so that no power cut or slow disk came within 2 s of another. Every power cut struck within 0.2 s of its time and ended within 0.6 s, and the machines' own faults were within 0.1 s.
The hosts withheld 1 to 5% of the processors' time. D's power cuts again reached only the control log. No run lost three machines, and the check of standbys had nothing to judge.

Before, the scripts were tried on `e5363c0b` with five faults in a minute, which passed. On those machines D's rows took 0.2 for 30 s, but with 70% of the reads stale. So 0.1 is still at least half of what they keep up with.

| timetable | faults | harmed disks | longest times without a commit | reads marked stale | `bench`'s slowest event | result |
| --- | --- | --- | --- | --- | --- | --- |
| A | 46 | 5 of 12 | 51 s, 45 s | 76% | 197 s | passed |
| B | 49 | 7 of 14 | 32 s, 31 s | 78% | 80 s | **failed**: the second `backup` drill ran out of time |
| C | 6 | 1 of 1 | 79 s, 33 s | 65% | 80 s | passed |
| D at 0.1 | 6 | 0 of 1 | 70 s, 14 s | 50% | 73 s | passed |

All other checks held, over 141,502 updates, 417,653 reads, 2,683 races, 363 writes through cut-off nodes, 114,968 timers, 470,084 changes from outputs and three restores.
`bench` checked 1.8 million more reads and all its rows, and found no old read that was not marked. Both retirements struck as plain kills, since status was not whole.

| finding | state |
| --- | --- |
| **B: no backup succeeded in 125 s.** The drill began at 479 s. Its first try fell among seven faults, and failed at 549 s. The second ran wholly after the last fault, and failed at 604 s, saying that a node "did not answer". That node answered over 20 reads a second meanwhile. | [Changed in `0fb32b7d`](backup-behind-a-backlog.md). The checker read the cause from the record and the code. The audit log shows that this try never got its snapshot. A snapshot begins with a sync, which needs an epoch that holds all input up to the moment of asking. Each try waits four intervals, and the next asks from a new moment. So none can succeed while input lags by over 2 s, and five snapshots of 10 s each make the 50 s that were seen. |
| **B was first healthy 66 s after its last fault.** The faults had left 1.8 million of `bench`'s events waiting. Only 20 epochs committed in the next minute, and nodes often said that they reached no controller. | Open. It is within the two minutes, but it is what kept the backup from starting. |
| **A's pass may owe something to the order of its drills.** Its one `dice` drill ran from 46 to 234 s, before any power cut of all. In the seventh round a second one met those cuts, and failed. | A power cut of all still costs 27 to 51 s without a commit under A to C, and 70 s under D, against a target of 12. |
| D took all 200,000 events a second. | Nodes still dropped standbys for lack of memory, and eight recorded statuses named a memory limit. |

On the same commit, the simulator's seeds 0 to 99,999 all passed. All 46 mutants applied as they were, and were caught, the last by seed 256. [The hour's soak](soak.md) has a page of its own.

### After the fix

A and B then ran once each on `0fb32b7d`, on new machines, with nothing changed in the timetables or the checks. The budget did not reach to C and D.
Power cuts struck within 0.3 s of their times, and other faults within 0.6 s. In each run one pause found no controller to strike.

| timetable | faults | harmed disks | longest times without a commit | reads marked stale | `bench`'s slowest event | result |
| --- | --- | --- | --- | --- | --- | --- |
| A | 45 | 9 of 12 | 25 s, 24 s | 59% | 77 s | passed |
| B | 48, with a retirement | 8 of 14 | 39 s, 33 s | 85% | 63 s | passed |

They judged 105,324 updates, 282,753 reads, 1,865 races, 352 writes through cut-off nodes, 97,572 timers, 398,114 changes from outputs, six backups and two restores.
A's shorter outages are probably the hosts' doing, since the change does not touch a start.
Seeds 0 to 99,999 passed again, and all 46 mutants were caught. The traces were those of `079c810e`, hash for hash, so the simulator does not reach what changed in the compaction of lineage.

| finding | state |
| --- | --- |
| B's pass does not show that the fix works. Its drills came at other times, and its last backup ended at 253 s, so none met the backlog after the last faults. | The fix has its own test and trial. Here, all six backups ran partly while status said that input was behind, and passed the check of their epoch. |
| **Under B, every read stayed marked stale until 669 s, which is 125 s after the last fault.** From 568 s on, two epochs committed a second, `bench` had no backlog, and status named only that input was behind. `bench` exited at 634 s. The run passes since its last wait begins only then. | Open. No answer was wrong, but for 100 s callers were told of a lag that did not exist. The cause is inferred: it ended 120 s after the last node was readmitted, which is how long a node counts a producer that fell silent while behind. A producer tells a node that it has left only once, and not at all if its map lacks that node. |

## What this does not show

- **Torn or reordered writes.** These power cuts drop unsynced buffered writes, but keep direct ones and tear no block. So the store's own fsyncs were tested only
  with `disk-io = buffered`, and with the default direct writes only by the simulator.
- **A prompt refusal under P7.** No try through a cut-off machine was acknowledged, but most timed out in the client or found
  the node down. Of the first round's 373, eight got 503 and eight 504, since the HTTP port tries for 5 s first.
- Physical machines, and lossy links since the first round.
- Full load, and more than a gigabyte of rows a node. The Java client is checked only through `bench`.
- Resending dead letters, closing streams, Kafka partitions that are added or expire, a throw in a later stage, and expiry after a restore.
- Three machines lost while writers still run.
