# Stretched commit groups

## The problem

At 1x on 68 two-core servers, the median server kept 1.38 cores busy, and its node used only 0.54 of them. The rest went by the packet. That run was of `c7a381fe1`.

| a server's packets a second, mean | with data | bare acknowledgements |
| --- | --- | --- |
| to other servers, and as many from them | 1,860 | 530 |
| to clients | 2,750 | 450 |
| from clients | 3,200 | 910 |

By arithmetic, 1,540 of the 1,860 are appends and their answers: a commit group of 6 ms has four updates, which reach most of the owner's six followers. So the update log makes a third of all packets.
An update's median was 34 ms there. The short groups made it hardly quicker, and the limit of 20 ms was out of reach either way.

## The rule

Each owner follows the time within which two of its appends in three are answered (`AppendTimes`).

| that time | a commit group of up to 32 updates lasts |
| --- | --- |
| under 9 ms | as before |
| 9 to 15 ms | 12 ms |
| over 15 ms | 24 ms |

A node that is over half idle stretches nothing, so a quiet cluster across regions keeps its latency. Five nodes at 1x or more have groups of over 32 updates, and are not affected.
A stretched group promises its followers no next append, and its answers do not wait for the last follower. Those waits pay only where all appends come within a moment.

## The gain

The simulator ran 68 nodes with 50,000 updates a second, and charged 75 µs for a packet. The counts include TCP's acknowledgements and one packet for the answer.

| delay each way | packets an update: before, after | the median machine's time on packets | ms from tick to commit |
| --- | --- | --- | --- |
| 7 ms | 3.48, **1.76** | 34%, 15% | 133, 131 |
| 10 ms | 3.55, **1.76** | 35%, 15% | 177, 175 |

**The cost,** by arithmetic, is 3 or 9 ms on the mean of an update that mostly takes over 12 or 18 ms anyway.

**The first limits, 12 and 18 ms, were too high.** With them one run on that fleet sent 1,570 packets with data to servers, against 1,885, and part of that came from its fewer epochs. Its busy cores and its update median were unchanged. So most appends there take less than 12 ms. In the simulator those limits gave 2.42 packets at 7 ms.
That run also had more stale reads, 93% against 70%. It had other changes too, and its controller stalled and was replaced in the measured time.

**With the final limits the fleet gained far less than the simulator.** These are single runs on the same machines, whose hosts varied. The figures are of the median server.

| build | epochs in the run | packets with data to servers, a second | bare acknowledgements to them | busy cores | update median, ms |
| --- | --- | --- | --- | --- | --- |
| `ec650aa08`, not stretched | 83 | 1,755 | 474 | 1.38 | 32.4 |
| `9eabced0a`, not stretched | 81 | 1,629 | 446 | 1.39 | 32.6 |
| `d4fafdca1`, stretched | 147 | 1,434 | 410 | 1.38 | 29.1 |

So a server sent 12 to 18% fewer such packets, although it ran nearly twice the epochs. No cores were seen to be saved. Probably most appends there are quicker than 9 ms, but no run recorded their times.
The last run's fresher reads are not this change's: its load generator had been mended, and the hosts may have been calmer.

## Options

| option | why not |
| --- | --- |
| An owner sends a peer no append until its last is answered | It needs no estimate. But on eight cores 8% of the groups take over 6 ms, and each would then delay the next. That is the tail which decides there. |
| The median of the appends' times | An update waits for the slowest of three, so the median append understates it. |
| The time of the slowest of three | One slow follower would then slow the partitions that it has no part in. |
| A longer `update-linger` in large clusters | Quick machines would pay for it too, and miss the limit. |
| A client sets `TCP_QUICKACK` off before each send, so that it acknowledges fewer answers alone | With 46 requests a second on each of 40 connections, bare acknowledgements fell from 0.38 a request to 0.30. That is about 2% of the fleet's packets, for a system call with each request. |
