# `P6Fresh` misjudged a read that the network had held up

Found by the simulator, with seed 2003212 on `b8f86b2f7`. The fault was the check's, and the product kept its promise.

**How it showed.** A producer's node was removed at 6.41 s, and the producer was given an event at 6.52 s. It reached no node that takes input until 12.58 s. A read was sent at 9.32 s, but reached its node only at 11.94 s. It lacked the event, and was not marked stale.

**Cause.** The cluster [waits at most five seconds](../../docs/guarantees.md#when-a-producers-node-is-lost) for such a producer. That wait ended at 11.41 s, and no node can know how long a read was on its way. The check looked only at when the read was sent.

**Fix.** The check also passes over such a read if it arrived over five seconds after the producer's node last asked it for a report, since the wait may be over by then. It judges only reads that were sent within 3 s of the event, as before. Nothing changes for events that have reached a node.

**Left as it is.** The simulated producer kept to its fenced node for six seconds. The Java client moves on at that node's first refusal.

**Test.** `HeldUpReadTest` has the case, and shows that the check still fails a read that arrives in time.

**Review.** A model that had not written the change found in the seed's trace that the product kept P6. It also found that the first fix excused too much, namely every read that arrived over 3.8 s after the event, and tightened it to the rule above, with which the seed passes on `b8f86b2f7`.
