# Flat updates

## The problem

An update cost about 10 µs of server time beside the fixed costs of its commit group, and 2x Tidewater has 100,000 a second.
[An earlier page](update-path.md) had put the gain of flat bytes at 4% of the protocol thread, because copies are cheap. They are. The cost was the cache misses on the way through a dozen objects, and two reads of the row.

## The roofline

An update is about 100 bytes. It is copied about fifteen times on its way to three journals and three lineage files, which takes 0.15 µs.
It must miss the cache once for its id, once for the filter of own updates, and twice for its row at both the owner and the standby. At 0.25 µs a miss, with four overlapped, that is 0.4 µs. So the limit is about 0.6 µs, without packets.

## What was done

Five nodes on eight cores took 100,000 updates a second. The figures are µs for an update, from 10 s of async-profiler. Each change removes stacks of its own, so one profile shows each change's gain.
The host was shared, and its speed varied by a third between runs. The profile before had few events, and those after had the events and reads of 0.75x or 1x, and so colder caches.

| change | before | after |
| --- | --- | --- |
| **A bound for each field.** The engine marks a field once any row has held 2^61 or more in it. Only an add to a marked field reads its row. | 1.4 when logging, and 1.0 after the epoch's last round | 0.03 |
| **One probe for the id.** Every try of a client's id names the same epoch of birth, so a set of hashes for each recent birth shows that an id is new. | 1.4, with its prefetch | 0.3 |
| **Checked in place,** on the protocol thread, where a whole commit group shares the warm code. | 1.7 on the client loop | 0.25 there, and 0.2 on the protocol thread |
| **One encoding.** The entry is written once, and copied to the appends. The cut sorts numbers. | 0.9 | 0.4 |
| **The answer** needs no map, and no search for its form. | 0.7 | 0.2 |
| **Lineage** copies the entries, and a standby reads them in place. | 1.05 | 0.35 |
| **Runs of ids.** An epoch's ids stay in the array that a worker made, and get an index only if a retry looks for one. | 0.65, owner and standby | 0.3 |
| all of these | 8.8 | 2.0 |

Applying the update to its row, at the owner and at the standby, is not in the table. That took 1.9 µs before, and 1.6 in the last profile at this rate, of which 0.6 were copies that have gone since. So the whole is 3 to 3.6 µs, and **the aim of 2 µs is missed.**
What is left is mostly first touches: a partition gets a dozen updates an epoch, so its objects are always cold.

In a trace of a busy node, the check after the last round was also 15 ms of each epoch's serial path, and the cut 9 ms. They are now under 1 ms together.

## What it costs

- A mark stays until the node restarts. A field of random 64-bit hashes is marked at once, and adds to that field then cost what they did.
- An add of 2^61 or more now always waits for its verdict.
- For 120 epochs after a node inherits a partition, that partition's ids take the old look-ups, because an earlier owner may have logged them. The mutant `forget-inherited-request-ids` leaves that out.
- Three forms are written by hand beside the codec: the request, the log entry and lineage's first section. Tests hold each to the codec's bytes.

## What was not done

| option | why not |
| --- | --- |
| A high-water mark of ids for each client | A process's clients share one counter, so its ids arrive out of order. |
| A client that says "first try" | A first try can be overtaken by its retry. |
| Filing ids on a worker | The protocol thread would wait for a lock that a thread of the idle class holds. |
| No object at all | Three small ones remain, for the answer. They are about 0.1 µs, and let the simulator and the ports share one path. |

## Other costs that the profiles showed

| cost | cores | change |
| --- | --- | --- |
| Each batch of events, and each lease, walked its stream's whole backlog. | 0.09, more when epochs are late | The walks are left until something is routed, or can be answered. |
| Under the viral load, each read of a borrowed row was decoded, and ended the loop's batch of reads. | about 0.15 at 1x | The batch answers them. The gain was not measured. |
| Netty's pool, for each reply's buffer | 0.04 | A loop uses its small buffers again. The cost left the profile. |
| Netty keeps the read allocator of a connection's first read, so the client port's sizes had never applied. | 87,000 reads for 53,000 packets | The allocator is set on accepting. |

The last was found because the same reuse of buffers changed nothing on the reading side.
