# `P6Fresh` misjudged a read that the network had held up

Found by the simulator, with seed 2003212 on `b8f86b2f7`. The fault was the check's, and the product kept its promise.

**How it showed.** A producer's node was removed at 6.41 s, and the producer was given an event at 6.52 s. It reached no node that takes input until 12.58 s. A read was sent at 9.32 s, but reached its node only at 11.94 s. It lacked the event, and was not marked stale.

**Cause.** The cluster [waits at most five seconds](../../docs/guarantees.md#when-a-producers-node-is-lost) for such a producer. That wait ended at 11.41 s, and no node can know how long a read was on its way. The check looked only at when the read was sent.

**Fix.** The check also passes over such a read if it arrived over 3.8 s after the event was given, which is the earliest that the wait can end. It judges only reads that were sent within 3 s of the event, as before. So nothing changes for a read that was held up for 0.8 s or less, nor for events that have reached a node.

**Left as it is.** The simulated producer kept to its fenced node for six seconds. The Java client moves on at that node's first refusal.

**Test.** `HeldUpReadTest` has the case, and shows that the check still fails a read that arrives in time.
