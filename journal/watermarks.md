# Watermarks: facts in the stale mark

## The problem

On an overloaded fleet, 327 epochs were read unmarked without events that Java producers had sent up to 8 s before. An outside check found one such read at 1,069 ms.
[The last attempt](stale-under-faults.md) had added three estimates, and had made such reads rarer and younger but not gone.

The cause, from reading the client: a batch said how long it had waited **when it was encoded**. A producer encodes its whole window of 64 MiB at once, into Netty's
unbounded buffer. On a slow link every batch therefore said "0 ms", and then lay for seconds in that buffer and the socket. That fits the fleet, where one load machine's
streams lagged and the old reads shrank as they caught up. The fleet itself was not run again.

`HeldUpProducerTest` jams a real producer's large writes, and in a second case its network thread. On 403aa4e both cases fail at the first read past the limit, 1,007 ms.

## Options

| option | so |
| --- | --- |
| Encode a batch only when the socket is writable | Leaves the kernel's buffers, and says nothing while no batch gets through. |
| The producer pushes a mark every 25 ms | 40 requests a second from each idle producer, and a mark is still up to 25 ms old at the tick. |
| The node asks shortly before the tick, and reports what it has | A producer 50 ms away, or with a hiccup of 50 ms, leaves a mark that is 500 ms old, and all reads turn stale. |
| The report waits for the answers | Every epoch pays the round trip to the furthest producer. |
| Marks travel in the stream, behind the batches | A jammed stream then looks like a dead producer, and is given up. |
| **The node asks after its report, over the point lane, and sends the controller its lag apart** | Two requests a second. The answer has the epoch's whole run to arrive in, and one that is later still counts. |

The question names the offset that the epoch will reach, so the answer is one number: when the producer was given the next event. It is stated by the node's clock,
which the producer knows from the questions. A delayed question makes that knowledge early, never late.

## What went

- `StaleMark`, which widened the margin after late epochs, and its three constants.
- `Stalls`, which added a node's longest stall of the last second to all that it reported. That alone made a 300 ms pause cost two or three epochs their slack.
  A stall now dates only the batches that are read just after it.

Released clients send no watermarks, so the figure in their batches and the node's memory of it stay. They lose the widened margin.

## What cannot be known

An HTTP post to a node that is paused or cut off is seen by no member. While that node is a member, its missing report keeps reads stale. Once it is expelled, the only safe
mark would be "stale until it returns", which would make every dead machine an outage. The manual says that such a post does not count.

A producer whose machine vanishes costs five seconds of stale reads. A shorter limit would let a producer in a long garbage collection go unmarked.

## The swamped client

Old unmarked reads came back once in an outside check, and the cause could only be inferred. `scenario overload` on a slow virtual machine then showed it. For 16 s no event committed, the load's client did not even answer for `status`,
and after five seconds reads turned fresh, lacking events of up to 26 s. With 403aa4e it was 62 s. The client encoded each producer's whole window at once, again for each node that it turned to, into memory that was touched for the first time.

| change | why |
| --- | --- |
| A request is encoded only when its socket has room, and not at all if its batch has since gone to another node. | This is the option that was turned down above. It is no mark, but it keeps the loop free to send them. No stall and no old read was seen in a dozen overloads since. |
| A silent producer that was behind counts for two minutes, while TCP shows that its machine is there. | It is known to hold old events, until its own timeout fails them. Counting every silent producer so would let one in a debugger make all reads stale, and Redis reads fail. |
| A node's own pause is not a producer's silence. | A node that woke after five seconds gave up all its producers before it had read their answers. |
| A watermark that is refused as busy is sent again. | The producer sent no more to that node. |
| A `send` that waits for room counts from an interval after its call. | From the call itself, a small window would make a healthy cluster stale: its sender always waits for the next commit. |

The two minutes had a fault at first. A node was passed over while its producers were behind, and in that run all reads were stale for two minutes, with under a second of true lag. The producers had gone elsewhere, but their connections
were open. A node that has turned its producers away now gives them five seconds, as before. The simulator showed the fault and the fix; the run was not repeated.

Producers of one client share a socket to each node, so each lets only a megabyte wait for it. Otherwise one producer's window held up the others.

## The first read after a start

It was stale only after a first write. A new cluster ran no epoch until then, and that epoch took 0.5 to 1.4 s in cold code, where the next took 0.15. Three starts of three showed it on a busy machine.
A controller now runs its first epoch at once, input or not, and `cluster start` waits for fresh reads as before. None of three showed it then.
That empty epoch made a new cluster look used, so a planned move gave its first producers the small shares that follow an outage. The simulator found it. A cluster now counts as new until it has a stream.
