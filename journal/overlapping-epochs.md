# Overlapping epochs

Two designs were built. **Neither won on a fleet, so neither is in the product.** [Early ticks](../experiments/early-ticks) were merged on the simulator's word, and taken out again after [the fleet's later runs](overlap-on-a-fleet.md). [Two open epochs](../experiments/two-open-epochs) build on them. Neither meets the target of under 0.5% stale reads on 68 small servers.

## The problem

Reads turn stale 975 ms after the tick of the epoch that they show. So what counts is the **oldest read**: the time from one epoch's tick to the next epoch's commit. That is the time between two ticks, plus one epoch from tick to commit.
The next tick came only after the commit, so the oldest read was two whole epochs. On [68 small servers](two-releases-on-a-fleet.md#where-an-epochs-time-goes) an epoch took 460 to 730 ms, and a third of that passed before it opened.

| design | the next tick comes | oldest read, for 130 ms to gather, 200 to run, and 130 to save and commit |
| --- | --- | --- |
| one epoch at a time | at the commit | 920 |
| early ticks | so that its reports are in at the commit | 790 |
| two open epochs | so that its opening arrives as the rounds end, but not before the beat | 710 |

## Early ticks

The patch's section of the protocol has the rules. The design keeps the controller's logic as it was: an early tick's answers lie in a buffer, and are taken as if they had just come once the open epoch has committed. So `Freshness` and `Manifest` know nothing of it.

| question | chosen | the others |
| --- | --- | --- |
| When? | When the first owner has prepared, plus the usual time from there to the commit, less the usual time to gather. | A guess from the opening alone would tick in the middle of a stalled epoch. On the fleet, the first owner's word came 150 to 200 ms before the commit, which is about what gathering takes. |
| What is usual? | The median of five epochs. | A moving mean: after one pause, a quick cluster ticked early for several epochs. |
| Where reports take under 10 ms? | No early tick. | It could gain nothing there, and could age an epoch. |
| What do members offer? | Only what follows their last report. The controller ticks early only if it took all of that. | Offering everything again would count the open epoch's input against each stream's share. |
| A member offers offsets that the open epoch took from another. | Tick again. | We first left that member's ranges out. See below. |
| The commit is late. | Tick again if the tick is 250 ms older than gathering takes. | A limit of twice the gathering time and 50 ms gave 15.2 and 11.7% stale reads, against 13.2 and 11.5%. Without early ticks it was 16.0 and 14.6%. That is five simulated nodes with `work=60`, for 200 s. |
| A member has no room to route. | It answers after the commit. | Answering at once would leave input behind, which makes every read stale. |
| Event time and feeds | No early tick. | A tick carries watermarks and gates, which the open epoch is still moving. |

### What it gains

`simulator/simulate weather 30 40 calm stalls=12 hop=5000 producers=30 partitions=6`, on one build with early ticks switched off and on:

| seed | stale, off and on | median oldest read in ms, off and on | epochs a second, off and on |
| --- | --- | --- | --- |
| 1 | 3.4%, 0.9% | 825, 757 | 2.4, 2.8 |
| 2 | 3.3%, 0.6% | 812, 771 | 2.4, 2.8 |
| 3 | 2.1%, 0.0% | 826, 762 | 2.4, 2.9 |

With the first version, 30 such nodes had 5.1% stale reads in place of 7.9% under `kills`, and 33% in place of 40% under `pauses`. Five nodes with `work=40` had 1.2% in place of 1.1%. Those are single runs.

On [68 two-core servers](overlap-on-a-fleet.md), each run took all of 1x for 60 s after a cold start. The oldest read is the median from the nodes' traces. No answer was wrong. **The hosts changed more from run to run than the builds differ,** and only the first two runs differ by early ticks alone.

| build, in the order of the runs | stale | median ms from tick to commit | oldest read | epochs with an early tick |
| --- | --- | --- | --- | --- |
| early ticks, `c7a381fe1` | 73% | 633 | 1,069 after an early tick, else 1,403 | 58 of 96 |
| none, `ec650aa08` | 70% | 653 | 1,227 | |
| early ticks, `9eabced0a` | 82% | 695 | 1,197, else 1,536 | 57 of 85 |
| *The load generator stopped asking every node for its costs, which had stalled them for seconds.* | | | | |
| two open epochs | 42% | 587 | 910, else 1,425 | 149 of 162 |
| early ticks, `d4fafdca1`, its parent | 16% | 464 | 822, else 1,304 | 150 of 159 |
| two open epochs | 15% | 450 | 720, else 1,368 | 198 of 206 |
| 0.9.0 | 48% | 521 | 1,088 | |
| early ticks, `d4fafdca1` again | 15% | 464 | 826, else 982 | 149 of 161 |

So the fleet's one pair shows no gain in stale reads. Its traces do show the mechanism at work: with an early tick the oldest read is 100 to 200 ms under two epochs, and without one it is two epochs or more.
**Five nodes on eight full cores were not timed for this page.** At 2x their epochs took 229 ms, which is under the beat, so they tick early only after a slow epoch. On the fleet and in the simulator, early ticks add up to a fifth to the epochs a second.
A delay on loopback was not tried, since the machine's kernel lacks `netem`.

### What went wrong

- **The first version gained nothing on 68 simulated nodes:** 11.5% stale, against 10.9%. A producer that changes nodes offers its old offsets again, and the manifest left that node's ranges out. An epoch that leaves a range out makes no read fresh, so each move cost a whole epoch. A second tick costs only the gathering, and gave 1.8% in a shorter run. It also needs no change to the manifest.
- **A voided early tick ended the patience that late epochs earn.** `TaskTimes` saw two ticks without an epoch, and an overloaded cluster fenced a node that only collected garbage. `FencingTest` found it.
- **A relay's early blocks were kept for one tick only.** In a job with one round, those of the next tick could replace those that a slow owner had yet to take, and the epoch would hang. We found it by reading. The simulator's job has several rounds, so `StagingTest` covers it.

### Checks

`EarlyTickTest` catches six mutants: `date-an-epoch-by-the-next-tick`, `date-an-early-tick-by-the-commit`, `admit-behind-a-lost-attempt`, `keep-an-early-tick-through-an-abort`, `tick-early-past-left-out-input` and `tick-early-in-event-time`.
For the last two it shows only that no tick is early. No mutant covers the rule that a member refuses no held input at an early tick.

Only 4% of the seeds' epochs have an early tick. So 400 more seeds ran on a build that ticked early wherever the rules allow, for two ticks in three. They had 23,000 early ticks, and none failed. `faults/upgrade --rolling` passed.

## Two open epochs

The controller opens epoch n+1 on a guess at its manifest, while n is open. At n's commit it admits input as always, and aborts n+1 if the result differs. An owner begins n+1 once its own rounds of n have ended. An abort undoes both, the newer first.

On 30 simulated nodes it cut the oldest read from 858 to 708 ms, at 3.7 epochs a second in place of 2.5. Stale reads were 2.4% against 1.8% when calm, and 4.6% against 5.3% under kills. On the fleet it lost one run and drew the other, as the table shows.
**It shortens the usual epoch's wait, but the stale reads come from the unusual epochs.** A late owner delays both epochs, and a move now aborts an epoch that has begun.

These assumed that the epoch before the running one has committed:

| where | what the patch does |
| --- | --- |
| R3: a new controller aborts one number. | A decision in the control log says that two may be in use. |
| The store undoes only the last epoch that wrote. | It undoes any, newest first. Timers and expiries keep notes that undo only one, so jobs with those are left out. |
| Ranked queries build their hints from the epoch before the running one. | They go back two. We found this by reading, after 860 seeds had passed: the simulator makes no ranked query. |
| Lineage continues the replica's head, and an epoch takes all earlier stamps. | Both go on from the open epoch. |
| Adds are checked against one uncommitted epoch, and memory is planned for one epoch's lineage. | An owner waits for the commit if a field is large, or the epoch was. |
| R13: lineage that begins past the head shows that the control log has lost commits. | One such epoch is excused. **So the loss of a single commit can go unnoticed there.** |

Before it could be merged:

- It must win. Try it where epochs are long and even, as with slow disks or distant zones.
- `TwoEpochsTest` was seen to catch five mutants, four of them before the patch's last rewrite. `excuse-any-lineage-past-the-head` has not been run, and no test makes the guess wrong.
- The 860 seeds, with 5,600 early openings, and both runs on the fleet came before that rewrite. After it, about half of the scripts ran. One failed, which has since been found to depend on its seed.
- No tester has tried it, nor has a rolling upgrade. The manual does not describe it.
- The controller should open no epoch early just before a round of moves.

## Not built

| option | why not |
| --- | --- |
| Open the next epoch once all owners have prepared. | It saves only the control log's 30 to 35 ms, and needs all that two open epochs need. |
| Cut input at an agreed time, as Drizzle schedules ahead. | It saves the tick's way to the servers, which was 7 ms to the median server and 50 to the last. The last servers were late because they stalled, which delays a timer too. |

## What stands in the way

In the first run of `d4fafdca1`, the last server had routed after 75 ms, run round 1 after 280, run round 2 after 360, and saved its lineage after 429. The median server knew of the commit after 496 ms. Its own rounds took 34.

1. **Each barrier waits for another stalled server.** No server was last at a step in over a sixth of the epochs. The hosts withheld a fifth of a core, and 5,400 packets a second, mostly for reads and updates, fill the rest. Overlap hides barriers, but shortens none.
2. **The oldest read sits just under the limit.** Its median was 822 ms, and a sixth of the epochs with an early tick passed 975. The producers' own delay and the commit's way to the servers come on top.
3. **Most rounds of moves make reads stale.** A round voids the early tick, and in an earlier run the next tick came 110 to 210 ms after the commit. The seven voided ticks of this run gave oldest reads of 1,070 to 1,690 ms. Moves could ride in the commit's record.
