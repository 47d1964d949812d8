# The stale mark under faults and overload

[The independent check](independent-check.md#on-separate-machines) found two kinds of unmarked old read. Neither fix changes a message or a stored format.
The figures are from five processes on one shared AMD EPYC machine, driven by scripts that were not kept. "Before" is `71307f6`.

## Events at an HTTP port

| option | so |
| --- | --- |
| The port tells each node that it tries how long the batch has waited | Nobody hears while the node that it tries is silent, which is the case at hand. |
| The port's node reports its oldest open request | A batch behind a gap, or one that this very epoch commits, would count. |
| **It reports each batch's stream, end and age, as it does for Kafka** | The controller already drops what the epoch has committed. The node leaves out batches behind a gap. |

A batch is listed once it has been parsed, and dated from the end of its upload. So a malformed one and a slow uploader never count.

Twenty streams posted to one node, beside a stream with a gap, a malformed one and a slow upload. After 20 calm seconds, one or two other nodes were paused for 5 s, six times.

| | stale while calm | unmarked reads | lacking a post of over 1 s | oldest |
| --- | --- | --- | --- | --- |
| before | 0 of 7,066 | 34,423 | 29 | 4,392 ms |
| `a086d3b` | 0 of 6,927 | 32,178 | 0 | 854 ms |

An earlier pair of runs judged by the answer's epoch, which for a resend can be later than the one that took it, so its old reads mean nothing.
In that pair the new code had 20 stale reads of 6,907 while calm, and the old code none. That is unexplained.

## The way from the producer

We took the three old reads to have come as a long stale spell ended. Only one did. The other two lacked the same event, which missed two epochs.
It was sent about 300 ms before the first of them, in a second in which reads took up to 336 ms, so the cluster dated it at least 79 ms too late.
The record does not show where that time went. The code had four places to lose it:

- A batch's time at its producer and its time at the node were not added. The greater counted, and only the stream's last batch was asked.
- The producer's clock started when its network thread took the batch, and stopped before it had a connection.
- A node saw a stall only from when a timer fell due, which could be 100 ms into it. Now one falls due every 20 ms.
- After a pause, the tick is handled before the timers. So the report that most needed the stall could lack it.

What is still on its way at a tick can only be estimated.

| option | so |
| --- | --- |
| The producer measures round trips | A batch is answered only at commit, so it needs a new message, and old clients gain nothing. It too knows only the past. |
| Count the wait for room in `send` | A producer with a small window would make a healthy cluster stale. |
| A fixed wider margin after any stale read | With epochs of 0.8 intervals, the margin would cause the reads that renew it. |
| **Widen the margin by as much as epochs were late by the usual one** | All three old reads came within 2 s of stale ones. A cluster that is never late never pays. |

`bench --faults --scale 0.02` ran for 90 s on one core with two busy loops. The nodes had four cores, and one was paused for 0.2 to 0.6 s about every 2 s.
The harsh run had half the load and six busy loops. Each cell gives the ages of the old reads in ms, and the share of stale reads.

| run | before | `a086d3b`, without the fixes to stalls | `c540018` |
| --- | --- | --- | --- |
| 1 | none; 23% | 1,260; 25% | 1,029; 32% |
| 2 | 1,111 and 1,365; 25% | none; 42% | none; 40% |
| 3 | 1,166; 25% | none; 39% | none; 37% |
| harsh | 1,112, 1,554 and 1,567; 27% | 1,142; 30% | 1,012 and 1,032; 38% |

So old reads are fewer and much less old, **but not gone**. We suspect batches that had not left the starved generator, whose own sends were 120 to 340 ms late at p99. That was not traced.
Four runs with everything on two or three cores were stale nearly throughout, and showed nothing.

Without faults, on eight cores, these were the stale reads in 45 s:

| `--scale` | reads | before | `c540018` |
| --- | --- | --- | --- |
| 0.15 | 1,350,000 | 14,540 and 0 | 5,870 and 7,163 |
| 0.3, past capacity | 2,700,000 | 46,459 and 83,260 | 115,723 |

At 0.15, each of them fell in a second in which input really was over 1,000 ms behind. Past capacity the wider margin shows, as meant.
A cluster that holds its service levels with epochs of 0.8 intervals was not measured. Stalls that used to go unseen may cost it some of its 75 ms of slack.
