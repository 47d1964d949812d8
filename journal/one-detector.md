# One detector, and passing a node over

## The problem

Five mechanisms judged nodes: a limit of silence, strikes for late tasks, a rule for slow syncs, a hunt for the end of stalled links, and reprieves that vetoed the others. Each had its own doubt and its own rate limit.
Three things showed that this did not work:

- A node that stopped for 100 ms in every second met no rule, and update p99 stayed at 70 to 100 ms for as long as it went on.
- A controller that had just been elected expelled all six other nodes within 2 s. Its limit followed silences that had ended, and it had seen none yet.
- The only answer to silence was expulsion, which copies three sevenths of all history. So the limit had to be long, and loading ahead, shadows and grace periods grew round it.

## One rule for every sign

Each sign is a time. A node's time is divided by the larger of an allowance and three times the worst of the nodes that would be left if the whole budget were out. Waits under way count too, so a first burst of overload raises the limit by itself.

| option | so |
| --- | --- |
| A leaky bucket of lost time, with one threshold of 0.7 s | By arithmetic, a stutter of 100 ms a second fills it in 9 s, too late for the target of 10. Not built. |
| Time pauses by the heartbeats' gaps | A timer that sets itself again falls into step with a stop of 45 ms in 50, and sees nothing. Not built. |
| **The node sums the lateness of a 20 ms timer, and four late seconds pass it over** | The stutterer went after 4.1 s, and the other six measured 0 ms a second meanwhile. |

What we got wrong, in the order found:

| seen | now |
| --- | --- |
| On a machine with five times more work than cores, a return's one large record kept a healthy node silent for 0.7 s. Passing it over, with no standbys built yet, cost 9 s. | Nodes that were prompt when a failover began may be silent for 3 s. Places are given back 256 at a time. |
| On the same machine a healthy node was silent for 745 ms while the others' worst was 250. Five were passed over in 150 s. All were losing 300 to 500 ms a second. | Twice the median's delay is added to the allowance. A run under like load then passed nobody over. |
| On 90 two-core servers, six controllers in a row passed themselves over. Their threads waited for a core behind their own packets and compiler. | Waiting for a core is no pause. It still counts as a sign of overload. |
| A node whose host starved it came back three times, since an idle node does not pause. | It waits a minute, like one with late tasks. |
| With every other node sidelined, a dead one was the only measure of silence, and was never expelled. Each controller took the blame for its link to it. Two seeds in 4,500 found this. | Only spared nodes are left out of the measure, a silent end takes a link's blame, and every limit has a ceiling. |
| With fewer partitions than nodes, those that owned nothing made every owner look late. | They count as the median owner. |
| Among disks that were all slow, a margin of 12 blamed one for a single long sync. | It is 16, under that ceiling. |
| With all disks 1,500 times slower for five minutes, 11 of 80 runs still sidelined one for its trial syncs. A sync outlasted a round, so the same three samples made four late rounds. | The margin for syncs is 8, not 3: none of 60 runs. Beside disks that sync within 12 ms, the limit is still 100 ms. |

## Passing over

The node leaves all trios in one record, and a stand-in takes each place. The control state keeps the pairs, so the owner knows that nothing needs repair. The old rule that nobody drops history until a trio is whole keeps the absentee's copy.
`R14Kept` checks that such history would outlive any two disks. Its first form wanted each piece on three disks, which is too strict: three whole holders may have three different chains.

| how the absentee catches up | so |
| --- | --- |
| A base to the trio | That is the repair which passing over is meant to avoid. It remains the fallback. |
| It fetches what it lacks | A new exchange and a new decision, which race with checkpoints. Not built. |
| **It is sent a fourth copy that nothing waits for** | Links deliver in order while both ends live, so it is whole when it wakes. Each sender holds 64 MB at most for it. |

Owners go on checkpointing meanwhile. A base makes the stand-in whole, and ends the pair.

The price: a slow owner's partitions now move at once, where shadows used to warm up first. Without standbys that is a cold load. With a job that is not deterministic, it halts epochs until the replay is accepted, as a death does.

## A link to the controller

A restart of all waited for ever if one needed node could not reach the controller. Such a node asks every seed how to join, so members now say in their heartbeats who has asked. A controller that hears of a node in that way, but not from it, hands over the lead.
A machine that is simply down asks nobody, so it causes no elections.

## The count

For suspicion, sidelining and shadows there were 12 classes with 27 named constants, in 1,335 lines. There are 13 with 21, in about 1,100. The mechanisms are fewer, but the aim of half was missed: splitting by job added classes as fast as deleting rules removed them.
