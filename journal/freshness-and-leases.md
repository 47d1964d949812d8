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
