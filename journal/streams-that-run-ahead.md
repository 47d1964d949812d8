# Streams that run ahead of event time

[A review](review-before-release.md#the-second-review) found that nothing slowed such a stream. Its records waited as rows until a busy key's became dead letters, or a node
was full and stopped the slow stream too. `StreamAheadTest` shows both. The options below were reasoned out, and only the chosen ones were built. Nothing was timed.

## When to push back

| option | so |
| --- | --- |
| Whenever a stream leads by some span of event time, as Flink's alignment does | The span must be an option. One epoch of a replay holds hours, so a short span has the streams take turns. And a live stream whose times trail by a minute would make all reads stale for good, with no fault, against P6. |
| Whenever it leads by a few epochs, while the slowest has a backlog | No span. But a partition with transactions nearly always has a backlog, and a slow sender may have none. |
| From a fixed memory pressure | Standbys fill a node to 0.8 by design, and from 0.9 too little is left for the input under way. |
| **When waiting records are short of room** | A job that fitted well runs as before. Short means a quarter of a key's limit, or more memory than the node has left, which needs no constant. |

Ahead means ten seconds beyond the slowest stream. With no margin, a job that is always short of room would take one live stream in each epoch.
A key tells of its size only when it gets a record, so a stream stays pushed back on until it is no longer ahead.

There is no deadlock among streams, because one row gives both the clock and who is ahead of it. The slowest stream is never ahead. It either gives more, or falls silent and is
left behind, or has a backlog and is named in `status`. A refused stream counts as one with a backlog, or the clock could pass it for a silence that the cluster had caused.

## Where

| option | so |
| --- | --- |
| The manifest leaves the stream out | Nodes would go on routing it, and its ranges would use up their `epoch-size` ahead of the slow stream's. |
| Its share is zero, and its batches wait at the node | They fill the node's backlog. Producers take the node for late, and leave a copy at each. And every question for a position waits for all earlier input, so no `ingest` could start, not even of the slow stream. |
| **The node refuses its batches as busy** | All clients, released ones too, already wait and try again. The refusal is half an interval late, or each producer would send a batch twenty times a second. |

Only messages between nodes changed, under a version that is not released. Nothing is stored, so a new controller lets streams in until its own epochs show the shortage.

The simulator's seeds seldom have a stream ten seconds ahead. With a margin of 300 ms and every key counted as crowded, 240 seeds refused 6,690 batches and kept every invariant.

Two senders had to change:

- A Kafka reader blocked on a full producer, and one thread reads several partitions. With the refusals alone it never read the slow one again, and the test on a real broker timed out.
  In event time it now gives up after two intervals without a commit, seeks back, and pauses that partition.
- `ingest` failed after two minutes, and the clock would then have gone on without its file. It now starts its producer again. That was tried by hand with a timeout of 5 s: 700,000 events
  all committed after three new starts. No test holds it. A Java producer keeps its timeout, which is also what ends the wait of one thread that feeds two streams.

## Left open

- The slow stream stopped at the memory limit. It [now has room past it](bugs/event-time-stalls-when-memory-is-full.md).
- Pushing back takes effect up to three epochs late. In the trial of `ingest`, 90 MB had committed by then. A key can pass its limit within those, or within one epoch of a single stream. Only waiting records that span several rows would end that.
- While room stays short, a replay's streams take turns, and each producer's window starts small again. Judging a stream by its time before the epoch would keep them side by side, but lets one more epoch in.
