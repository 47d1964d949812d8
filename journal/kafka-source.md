# Kafka is just another producer

## The problem

Kafka's offsets must commit with the epoch, through any fault, without a second exactly-once mechanism to get wrong.

## The choice

Read tasks inside the protocol could have fetched from Kafka. That would put a socket, a thread and a large library into
`core`, and into the simulator. Instead each node runs plain consumers, and sends each partition through the Java client as
a stream with Kafka's offsets. R1 then does all the work: no consumer group, no rebalance protocol, no fencing. Every
failure has one cure, which is to read on from the committed offset. The price is one more hop for the packed events, and
that the parsing of JSON is not speculated: a slow node's partitions move only once it is expelled or drained.

## What was not obvious

- **Two horizons.** The first plan added Kafka's backlog to the horizon that decides staleness. But a query for a stream's
  position, and a sync, wait for that horizon to pass them. A reader that was behind would have waited for itself, and a
  dead broker would have stopped exports. So staleness has a horizon of its own.
- **`latest` must be committed.** Otherwise a restart before the first record skips to a later "latest". Each partition's
  start is committed as a batch of no events, then a marker stream. After the marker, offset 0 means "added later", and a
  partition that starts above it has lost records.
- **A consumer's lag lies when the broker is dead.** It stays at 0. So it [counts only as of the leader's last answer](bugs/kafka-dead-broker-reads-as-fresh.md), and only for 750 ms after the broker last
  answered a query for end offsets. Those answers also date a backlog on the node's own clock, with no use of record timestamps.
- **Bad JSON has no packed form.** It travels as a `Rejected` event, which takes its offset like any other, and so becomes a
  dead letter exactly once.
