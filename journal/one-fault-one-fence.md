# One fault, one fence

## The problem

On [a fleet](two-releases-on-a-fleet.md#twenty-million-events-a-second-at-76b54bac), three runs with two faults each had eight fences of servers that nobody had touched. On five full one-core nodes, [a death fenced a healthy node](bugs/limits-one-fence-leads-to-next.md) in four runs of ten.
A failover gives the survivors rows to load, history to copy and code to compile. That makes some of them slow, and a fence for that slowness is the next failover. The detector's grace after a failover covered only silence, and `Fencing` fenced all suspects in one record.

## The rule

`FenceBudget` is the one place that lets a slow node be fenced. Slow means starved, pausing, late in its answers or late in its tasks. A node that has stopped is exempt, since no epoch commits until it is fenced.

- After one node's death or fence, no other node is fenced for slowness for 30 s. For starvation the wait is 9 s.
- The worst suspect goes first. One record fences one node, or one for every 50 members.
- No slow node is fenced while two nodes, or a tenth of a large cluster, are fenced.

A new controller learns of recent fences from the voters' copy of `Probation`. It does not learn of a death that its predecessor had already dealt with.

## The options

These were judged by reasoning and in the simulator. None was timed on a fleet.

| option | so |
| --- | --- |
| Raise the limits after a failover, as for silence | It is one more threshold for each sign, and nobody knows how slow a failover makes a full machine. |
| Let only one slow node be out at a time | One machine that stays sick would shield every other, for as long as no operator comes. |
| Wait until 30 s have passed without any failover | Among 300 machines that pause and die, that time may never come. So a node that has been suspect for a whole 30 s waits only for other fences for slowness. |
| The same 30 s for all signs | A starved server makes all reads stale, and on the fleet it cost more than a dead one. A false fence for a slow network would have shielded it for 30 s. Starvation now shows that another program has the cores, so it waits only for the loads and the relief crew, which take about 7 s. |
| Count the node's own last fence too | A node that returns and is slow again is the same fault, and was not slowed by its own failover. |
| One state of the controller (calm, recovering, overloaded) for all loops | Not built. The budget needs to know whose failover it was, and the balancer needs to know whether a move would help, and one state tells neither. |

## What it gained and costs

`OneFaultOneFenceTest` has 68 simulated nodes. After the fault, a tenth of them send 40 ms late for 20 s, which stands for the failover's work.

| fault | fences before | now |
| --- | --- | --- |
| a death | 6 | 0 |
| a slow disk | 7 | 1 |

The tests also pass with 300 nodes (`-DfleetNodes=300`), which takes ten minutes.

On real processes, five one-core nodes ran at their capacity while another program took up to 35% of each core ([`capacity`](../experiments/work-by-speed)). The old build fenced four nodes as short of processor time in three minutes, and committed 0.3 to 1.4 million events a second.
In two runs with this change no node was fenced, and 1.7 to 2.4 million were committed. Those two ran side by side, and the old build ran once. The bug's own script, which kills a node, was not run again.

**The cost:** a second sick machine harms for up to 30 s, where it was fenced after 4 s. Six sick machines among 68 take two and a half minutes. A third sick machine among fewer than 30 is not fenced at all, though `status` names it.
