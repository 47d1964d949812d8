# The main job and its target

## The problem

A store that does batches, point reads and durable updates can be made to look fast on any one of them. We needed one
number that cannot be had by neglecting the others.

## The choice

The main job is Tidewater's: an ordered fold by viewer, then a combining fold by video, in 500 ms epochs, with 1 read per
10 events and 1 durable update per 40. The number is the highest load per server core that holds all the service levels,
on the worst of the standard, viral and bot loads, with every answer checked. The target is 500,000 events/s per core.

| candidate | why not |
| --- | --- |
| Events/s of the batch path alone | A single-core yardstick does 3,100,000/s with no network, log or reader. It says nothing of the product. |
| Reads/s | The reads are easy until a batch takes all the cores for 200 ms. |
| One stage | It needs no second shuffle, and hides what lineage costs. |

## The budget that followed

500,000 events/s per core is 2,000 ns per event, to be shared with 0.1 reads and 0.025 updates. Before any code, by arithmetic:

| part | guess, ns per event | what it decided |
| --- | --- | --- |
| Both folds, digests, scatter | 500 | Off-heap rows, batched probes, no object per event |
| Reads, at 10 µs a packet | 1,000 with one read a packet | The client must coalesce. This looked like the largest cost, not the batch. |
| Updates | 250 with one a packet | Group commit across partitions, one message per peer |
| Moving 45 bytes through four sockets and three disks | 300 | Packed varint records; lineage is the shuffled input, as it is |

Bulk data travels as plain `byte[]`, which the collector frees. Pooled, reference-counted buffers would save about two
copies (guessed at under 100 ns an event), but every abort and every lost peer would be a chance to leak or double-free one.
The measured budget is in [speed.md](speed.md).
