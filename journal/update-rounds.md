# Rounds, and who waits for whom

## The problem

Reads and updates alone took 5.5 of the eight cores at 1x, and 3 of them at any load. Profiles showed that the cost went by the packet, the wake-up
and the fsync, and hardly by the request. On these virtual machines a send takes 12 to 15 µs, a third of it for waking the receiver, and a thread that
wakes finds its caches cold. So the question was where to spend the service levels' 10 and 20 ms on waiting for company.

All figures are from five nodes on eight cores with the requests of 1x, ten-second windows, and other work on the machine. Differences under a tenth mean little.

## Reads

Eighty clients have 400 connections, and each connection carries a request every 1.6 ms.

| option | packets/s | client loops | read p99 | so |
| --- | --- | --- | --- | --- |
| One 2 ms tick in each client | 143,000, by arithmetic | 3.7 cores (of 16) | 13 | The first release. |
| One 5 ms tick | 76,000, by arithmetic | 2.2 | 7.0 | Holds a thin stream, or a fleet's, for nothing. |
| No wait in the client; the node looks at its sockets every 5 ms | the same replies | 2.0 | 8.1 | It works for any client, but adds 4 ms to updates, and moves the cost to the sender. `experiments/paced-io`, with its pace at 5 ms. |
| **A 5 ms window for each node, while company is likely** | 80,000, counted with the peers' | 2.1 | 8.4 | Chosen. |
| Each client talks to one node, which forwards | 36,000, by arithmetic | | | Not built: it adds a hop and doubles the work of a read, and with 90 nodes it saves nothing. |

The wrong guess was that a window for each node would send a fifth fewer packets than the tick. It costs about the same, and was kept for what it does at
other loads: the client counts its calls for each node apart, and holds nothing that is unlikely to be joined. A stream that pauses for 1.5 ms is sent, since its
callers may be waiting for their answers.

Pinning threads to cores (three layouts) saved at most 5%.

## Updates

| change | evidence | result |
| --- | --- | --- |
| Rounds of 6 ms, not 2, and half that for a few callers | A round cost a node about 700 µs, whatever it held | Protocol and journal from 2.5 cores to 1.2 |
| Heirs journal an append's bytes, and sort them into segments only on demand. The fence is one comparison of generations. | Decoding, sorting and encoding again were a sixth of the protocol thread | That part went, but the total stayed within the noise |
| Rounds keep to the wall clock in microseconds, and an heir's first append waits 0.6 ms for the others | Three fsyncs a round | The journal's wake-ups fell from 7,500 a second to 4,600 |
| The client holds updates for 2 ms, not 5 | The two waits added up to 11 ms | About 3 ms off the p99 |
| Request ids in one map for each stamp, ledger entries made on a worker, snapshots that copy appends undecoded | Timing each task showed a stall of 4 to 11 ms at every commit, on all nodes at once | The long stalls were the snapshots. About 4 ms remain: passes over all partitions. |

A segment's end may now trail its log's, since committed appends are dropped unread. That is safe for "the longest of all three": a member that holds an
uncommitted entry has its exact end, and one that claims more has received more.

A shorter or longer scheduler slice, or a higher priority, for the protocol thread changed nothing once workers ran in the idle class.
What is left of the tail is the commit's stall and the disk.
