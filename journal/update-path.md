# The update path, and the protocol thread's wake-ups

## The problem

The protocol and journal threads took 1.2 to 1.5 cores at 1x, and the target was 40% of that. An update met a queue of its partition, two hash maps and three encodings.

## Where the protocol thread's time went

| part | share |
| --- | --- |
| Sending and receiving the rounds' messages, half of it in the kernel | 22% |
| Waking up, and Netty's loop | 23% |
| Logging updates | 18% |
| Pieces: storing, indexing, choosing checkpoints | 12% |
| Answering updates, cutting and committing them | 9% |
| Heartbeats, input, the journal's hand-over, and the rest | 16% |

The guess was that the copies of an update were the cost. They are not: copying 90 bytes takes nanoseconds. Nearly half the time goes by the round, whatever it holds, and the rest is cache misses,
since a worker has had the core in between.

## What was done

- **Pending updates lie in arrays by stamp,** and nothing is kept for each partition. The epoch's cut is a counting sort, and a round is encoded once for its trio.
  In a quiet run at 1x, with the smaller lineage beside it, the protocol and journal threads went from 1.25 to 1.05 cores. Its own share of that is unknown; in profiles, updates went from 27% of the thread to 21%.
- **A batch of events wakes nobody.** Twenty producers sent 2,000 batches a second, each of which woke a protocol thread to be put on a list. They now wait for the thread's next turn.
- **The replay debt may be 8 s, in place of 4.** That halves the checkpoints, which had become half of all bytes to disk. A standby takes over with no replay, so only a restart of all,
  or the loss of an owner with its standby, pays for it: 4 s more of processor time, shared among the heirs' cores.

## What was not

| option | why not |
| --- | --- |
| An update as flat bytes from socket to journal, with no object | By the profile it would save 4% of the thread more, for a second copy of the entry's format. |
| One filter of request ids for the node, before the partitions' ledgers | 4% of the thread, and it must be rebuilt for each inherited partition. |
| Two fixed followers for each owner's log | On five nodes it halves the rounds' messages, which is a ninth of the thread. But each death, drain and return would start new terms for all partitions of two more owners. We guessed that a narrow spread of heirs would do as much on a fleet. [It does not](heir-spread.md): among 90 nodes an update took 5.2 packets in place of 5.7. |
| Rounds of 10 ms | It would save a third of a core, and use up all the slack that updates have under 20 ms. |

So the target is missed. With rounds of 6 ms their floor alone is about 0.4 cores. [A later try](one-append-a-round.md) did not reach it either.
