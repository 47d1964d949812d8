# Order through a shuffle

A job that dropped repeated event ids and then keyed by viewer saw one viewer's events 1 to 8 as 6 1 3 2 4 5 7 8. A later stage took its
input by sending partition. That is one order, which is all that replay needs, but it is not the order that a user means.

| option | why not |
| --- | --- |
| Sort by a field that the job names | The default stays wrong, and a job has no field for its stream's order. |
| Carry the stream's name and offset | Long, and a Kafka batch does not hold its events' offsets. |
| Carry the event's number alone | What one event causes ties. After two shuffles the tie is broken by partition again. |
| **Carry a path** | Chosen. |

The path starts with the read task's place in the manifest, which is the order of stream and offset. Each sender appends how many records it had
sent. That count depends on placement, but it only ever decides between records of one sender, so the order does not. The result is that of one thread
taking each event through the whole job, with any number of partitions. `union` needed nothing more: a record for a later round is passed along with its path.

The read task does not know its place, since it runs before the manifest exists. The owner adds it, so each owner now gets a block for every task, empty or not.

Lineage holds each round's input after sorting, so nothing stored changed. `StoredFormatTest` keeps the first release's checksums, by giving it events
in an order for which the two rules agree. A job with no later ordered stage has no paths, and its later rounds lost the header and the sort that they had.

| one thread, 200,000 events an epoch on 800 partitions, through two ordered stages that only count | ns an event, in three runs on a busy machine |
| --- | --- |
| by sending partition, as before | 295, 306, 337 |
| paths, sorted as objects | 391, 391, 403 |
| paths whose starts are sorted as longs | 319, 348, 379 |

The first try at the simulator's check sent every transfer through an ordered stage. Three scripted scenarios failed, rightly: they send all events to one
target, which that made a hot key. The stage now takes only the events that the model follows.
