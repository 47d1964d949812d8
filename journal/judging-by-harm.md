# Judging a machine by the harm that it does

## The problem

A model that stressed real processes found that the worst faults were machines that work badly, but work on. Each sign of health saw one cause, and missed the next:

| fault | what clients saw, for as long as it lasted | why nothing was done |
| --- | --- | --- |
| The controller's links take 200 ms more | 96% of reads stale | Every node was timed through those links, so all looked equally late. |
| A node loses a tenth of its packets | 20 to 35% stale | A link counted only once it had stalled for 3 s. |
| One sync in 50 takes 400 ms | update p99 of 387 ms | A disk was judged by the quickest of three trial syncs. |
| One link takes 100 ms more | update p99 of 103 ms | Nothing timed a link. |
| One link is dead | a stall of 3 s, every 24 s | Nothing was sent to the fenced end, so it looked well. |
| The controller's disk hangs | no epoch for 7.7 s | It could not record its own fencing, and Raft waited 4 s more. |

## The rule

Each node times its peers' answers to its appends, and its own disk. It reports a mean for each peer, in which an answer within 20 ms counts as nothing, and a later one in full. At first only the excess counted, which let a disk with syncs of 21 to 28 ms break the limit for updates unpunished. That costs two clock readings for each message, and nothing for each update.
The controller then has a small graph of waits, which is empty in a calm cluster. It gives the waits to the fewest nodes that explain them, by the greedy cover that stalled links already used. A node's measure is its second longest wait, or its wait for its own disk. The limit is 8 ms, or eight times the third worst node's measure.

The shape of the graph names the cause. A node that waits for its own disk has a slow disk. One with a single bad peer has a slow link. Otherwise it is the network.

| option | so |
| --- | --- |
| Blame the copy whose answer came last, by its gap to the second last | A lossy owner blames its followers by turns. A disk of 80 ms among disks of 50 ms is always last. Not built. |
| The median of what all peers say of a node | It misses one slow link, and blames both followers of a lone busy owner. Not built. |
| Time lineage too, for clusters without updates | Its time follows its bytes, so a hot partition's three nodes would be blamed. Probes do that job: ten a second from each node, only over links with few updates, and only while epochs commit. |
| **A cover of the waits** | Chosen. |

## What was folded in, and what was not

The rule for trial syncs is gone, and stalled links share the cover. The aim was one measure for everything, and that was missed:

- Silence, stalled links and stalled disks stay. An answer that never comes cannot be timed, and they must act at once.
- Pauses stay. A pause of 100 ms in each second delays answers by only 3 ms on average, but it delays reads, which no peer times.
- An epoch's tasks are still timed at the controller. In a grid, a late sender makes its relays late, so peers would blame the wrong node. An owner with many reads is now excused too.

## Load is no sickness

A viral key or a bot would follow its partition to the next node. So a node is excused for what its own work explains: the time for which either end's protocol thread was held up, and a disk that is given more to write than most.

What we got wrong, in the order found:

| seen | now |
| --- | --- |
| A stuttering disk returned after 12 s. A trial sync of 400 ms was one sample among 35, where it would have held up two fifths of the updates. | A slow trial counts for the trials that it held back. |
| On real nodes, a fenced node returned although its link was still slow. Its protocol thread was [busy all the time](bugs/fenced-node-walks-its-histories.md), which excused everything. | It rests. |
| On crowded cores, delays of 500 ms a second excused 250 ms of each wait, and the true figure was 20 ms. | The excuse is the sum of the squares of the single delays. |
| The blame for a slow link changed ends with the noise on other links, and fencing took 10 s. | The cover weighs the waits, and favours the end that is already suspect. |
| A lossy node was fenced for late tasks, and so for 60 s. | Late answers are the better explanation, and win. |
| Two seeds in 200 kept a healthy node out for good. Their networks were noisy, their clusters idle, and only the fenced node was probed. | All nodes are probed while one is fenced, and a lone witness counts for a quarter. |

## Probation

The voters keep a copy of each sentence, in times that count from its sending. Keeping them in the control log would have needed a common clock, and a new stored format. So a restart of all forgets them, and gives each fenced node 12 s.

A third crash in a row fences a node as it returns. At first each further crash doubled the sentence, and seeds with a crash loop then kept a mended node out for 200 s. Now a sentence doubles only if the node was let back in between. If many nodes crash, the machines are not the cause, and none is kept out.

A node behind a dead link used to be removed after 15 s, which aborted an epoch and mended nothing. Its history is now copied instead. It is restarted only after five minutes, or if a recovery may be waiting for that link.

Under kills every 3 s, one simulated node came to own 4.9 times its share. Survivors move up in their replica sets, each kill moves a seventh of the partitions, and the balancer moved back a sixty-fourth in a round. A node with over 1.75 times the mean now sheds at the pace of a drain, which left 2.6 to 3.4 times. The simulated cluster has only 98 partitions, for which that pace is eight times quicker. For 4,096 it is twice as quick.

## Figures

All are from a busy machine, with six or seven real nodes on two or three cores, under a light load. Each figure is one run, and the builds differ by the fixes above. Update p99 was 20 to 130 ms without any fault, so these show when the harm ends, and not that the levels hold.

| fault | the harm ended after | afterwards |
| --- | --- | --- |
| a tenth of a node's packets lost | 5 s; 8 s | no stale read |
| the same at the controller | 6 s; **25 s** in `bench/weather`, for an unknown reason | no stale read in the first run |
| the controller's links 200 ms slower | under 15 s, twice | no stale read from 15 s on |
| one sync in 50 takes 400 ms | 7 s; 9 s | It stayed out while the disk was sick. |
| one link 100 ms slower | 5 s | It stayed out. |
| one link dead | 4 s, twice | No second stall. |
| the controller's disk hangs | 4 s, twice, against 8 s before | The lead moved after 1.4 s. |
| a node runs for 10 ms in 30 | 6 s | |

With six nodes on two cores of an overloaded host, the lossy node and the slow controller were still fenced and named, but 42 to 81% of reads stayed stale. A run with no fault had 48% stale there.

Nobody was fenced in these runs: nine real nodes on three cores, calm and under kills and pauses; one minute of lasting overload; and 15 simulated nodes whose hosts stall for 12% of the time. A simulated overload did make one healthy node get less work.
A false alarm costs one failover. Stale reads lasted for about half a second at such a fence. The node then stays out for 12 s, and its partitions move back in a few seconds of slower updates.

## A starved node, and a kill, before the rule for starvation

One run, on a busy machine: seven nodes on eight cores, at 0.4x with 1.65 million rows. Update p99 was 13 ms before any fault.

**One node was confined to a core that it shared with two busy loops.** It was fenced after 7.5 s, and reads were fresh again after 13 s. The target is 5 s. That is much less than a third of its time, since its workers run at a low priority, and its epochs took 1.3, 2.5 and over 4 s.
The delay has two causes. An owner's tasks are timed only when their epoch commits. And only the first round is timed, so the first late epoch blamed nobody.

| option | why it was not built |
| --- | --- |
| Time all rounds | A viral key's task is serial, so its owner's time grows faster than its records. |
| Count one long epoch for each second that it took | One hiccup and the epoch of its backlog would fence a node for a minute. |
| While an epoch is overdue, blame the node whose protocol thread is late | The owner of a large batch looks the same, and so would its successor. |
| Let each heartbeat say for how long the node's round has run, and how much processor time its process got | This looks right: a loaded node uses more than its peers, and a starved one less. That is the rule now; see the next section. |

In the simulator, a node with a third of its time takes about twice as long as the others. It is named and gets less work, but that gains nothing there, because simulated tasks do not queue for cores. So `Speeds` is shown to act, and not to help.

**Another node was then killed.** No read was stale, and update p99 was 268 ms in that second. It was 22 to 26 ms for the next four, 35 to 70 ms for four more, and 14 to 45 ms during the rest of the repair. The target is 20 ms after 2 s. It was 50 to 80 ms while partitions moved back to the fenced node, so the rounds of moves cost more than the repair does.

**The stall of 8 s after a repair did not recur,** and no sync of a probe beside the nodes took over 100 ms. Its cause is still unknown.

## Starvation

A server with eight busy loops on its four cores was fenced only after 5.2 s. So each heartbeat now says how much processor time the process has used in the last half second, and for how long a worker has waited for a core.
A node is starved if it waits for 35% more of the time than the median node and twice as long, while it uses at most 1.2 times the median's processor time. A second of that, half of it while epochs are late, fences it.

| guess | why it was wrong |
| --- | --- |
| A starved node uses less processor time than its peers. | They all do the same epochs, so it uses about as much. Only a loaded node differs. |
| The time for which workers are busy will do. | A job that sleeps or hangs would fence one node after another. |
| Each worker can report its own waits. | Linux counts a wait when it ends, and a worker of the idle class may wait for seconds. So a worker that has work, is runnable and has not run counts too. |

In the simulator a starved node is fenced within 3 s in `SickMachinesTest`, and `CoreWaitsTest` shows that a real process sees such waits. **The rule has not been seen to fence a real node.**
Two runs of `bench/weather crowded-node` showed only that it holds back. Among 15 nodes under a light load no epoch was late, and among five on overloaded cores all nodes were short of time. Nobody was fenced, there or in the calm run on those cores.
The next run should have seven nodes at 0.3x or more.

The stall of 8 s after a repair did not recur, and its cause is still unknown.

## A lossy controller: still slow at times

`simulate weather 7 30 lossy-controller partitions=4` had the levels back in 4.4 to 4.6 s with seeds 1, 2 and 4, **and not within 30 s with seed 3.** We first blamed the allowance for overload, but the run was the same without it.
The controller had lost a healthy node's heartbeats, and fenced that node for silence. In the next check period other nodes were blamed for long waits too, and the limit, which is eight times the third worst measure, rose from 8 to 1,456 ms.
It then fell by a quarter in each period, so the controller was fenced 13 s later. It kept the lead for eight more periods. Whether the real run of 25 s went the same way is not known.

The next step is to stop one period from setting the limit for ten, and to have a controller whose own answers are late hand over before it fences anybody for silence. Both change the rule for every fault, so they were left for after the release. `WeatherTest` has that run, and expects it to fail.

## Tests that changed

Probes draw from the simulator's dice, so two scripts lost their luck. Both were first eased, and an independent review objected.

| test | now |
| --- | --- |
| `FencingTest.ofTwoAttemptsThatFinishOneCounts` | It has its old assertions and limit again. They hold only if no producer sends through the node that is cut off, so the script now picks such a node. |
| `WeatherTest` | It has its first assertions again, about one kill and the longest gap. With 40 producers, any kill hits one. The eight kills are kept beside that. Stale reads are also compared at `work=60`. At 80 a calm cluster has about 85% of them, so that comparison has failed once by chance. |
| A member that always reports late | Such a member is now fenced. `LateMemberTest` runs the old script with limits so long that it is not. |
| `SlowSyncsTest` | It is back with its four cases, from a trial sync to the verdict. `FencingTest` has a disk of 21 ms. |

## The finer rules in 0.9.0

- Nodes time each other's answers to updates. An answer is **late** if it takes over 20 ms. A node is blamed if its late answers, averaged over all its answers, come to over 8 ms, and to eight times as much as the other nodes'. So a disk whose syncs take a steady 21 ms is fenced, and so is one that takes 400 ms once in a while.
- Nodes that are only somewhat slow are not fenced. Once they have held up busy epochs for 3 s, each node gets partitions and producers in proportion to its measured speed. Below two thirds, `status` notes `n3 has been slow at its tasks, and gets 60% of its usual work`. After a recovery the share grows back within 75 s.
- A node is short of processor time after 1 s in which it waits for cores far longer than the others, uses no more of them, and epochs are late. It keeps pausing after 4 s with over 40 ms of pauses in each. Its tasks are late after 4 s of tasks that take over a third of an interval, with no extra load to explain it.
- The time that a node stays out does not double if the node was out for less than that time. Within a minute of a restart, 12 s take the place of 60 s.
