# Knowing that a read is fresh without trusting clocks

## The problem

A node must mark a read stale unless it can show, by its own monotonic clock, that its epoch holds all input older than two
intervals. Ticks are one interval apart, and an epoch takes a good part of another, so there are only 100 to 300 ms to spare.

## Options

| option | what is wrong with it |
| --- | --- |
| Compare the batch time with the wall clock | Clocks step. |
| Count from when the tick or commit arrived | A node that was paused while the message sat in its socket thinks that old news is fresh. |
| Count from the node's last heartbeat that the tick echoes | Safe, but loses up to a heartbeat period: 100 ms of the 100 to 300. |
| Translate the controller's time through a heartbeat | Chosen. |

A heartbeat sent at `s` on the member's clock is heard at `h` on the controller's. A controller time `t` is then sent to the member as
`t + s - h`, which is early by the heartbeat's travel time and never late. Only the clocks' rates must agree.

The **horizon** is the earliest, over all members, of the tick less the age of the oldest input that the epoch left behind.
A member that does not report keeps its old value, so a late read task makes reads stale and an idle source does not.

## What else it gave

- "Wait until everything acknowledged so far has committed" is "wait until the horizon passes now". New Redis connections, exports and backups use it.
- A batch that seems to leave a gap may only have reached a node that is behind. It is refused once the horizon has passed its arrival.
- The lease travels in the same message. It counts from the older of the member's heartbeat and the controller's last contact with a majority of voters. Without the second, a controller that is cut off would go on renewing its side's leases until Ratis made it step down, and P7's second would be two.

## Input that lies in a socket

A node counts from when it reads a batch. In both runs of `slow-node`, where a node runs for 5 ms in every 50, the load generator found one unmarked read that lacked an event sent 1,011 or 1,016 ms earlier.
The event had waited for the node's next turn, which is longer than the 25 ms allowed for the way.

| option | so |
| --- | --- |
| A larger allowance for all | It comes out of the 420 ms that an epoch has, also when nothing is wrong. |
| The kernel's time of arrival | Netty does not give it for TCP. |
| Answer a tick only after the client loops have polled again | It covers what the epoch takes, but not the age of what it leaves behind. |
| **Add the node's longest recent stall, as its timers show it** | Free, and nothing on a healthy node. It is an estimate: a stall of one client loop alone is not seen. |

## Input that goes with a member

In a rolling restart, one unmarked read lacked an event sent 1,170 ms before. A node that owns nothing needs no recovery, so the next epoch began before its producers had sent again, and no member had anything old to report.
Now an epoch that begins within half an interval of an expulsion or sidelining does not move the time from which reads count as fresh. After a death the recovery takes longer than that anyway.
A planned stop costs up to half a second of stale reads. A draining node could avoid that by refusing input first, which was not built.

## A producer between two windows

The independent check found reads that were not marked while producers were 109 s behind. A producer says with each batch how long that has waited, but the node kept the figure only while it held a batch of the stream.
A small window commits whole, and after a late epoch the next tick comes before the next window. The node now remembers the figure for half an interval after its last answer, and that of a refused batch too.
A producer that has really finished costs at most one more epoch of stale reads. No test had ever set that figure.

## The HTTP port

The independent check also found events that had been posted to a living node's HTTP port 5 s before an unmarked read, across a pause of three voters. The port is a producer, and had turned to another node.
No member held those events, so none could report them. We first narrowed the manual's wording, and [later made them count](stale-under-faults.md).
