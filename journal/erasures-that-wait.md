# Erasures that wait, and the smaller faults of the ports

## The problem

`erase` said "gone" when it was not. A record that waited for event time under another key made the row again, outputs kept the key, and the id of
an update under a caller's key is a hash of the row's key. Three tests that were expected to fail showed this. [An earlier page](bugs/erase-leaves-traces.md)
says why none of the three may simply be removed. So the erasure has to wait for them, for up to an output's time, which may be days.

## Who holds the keys while it waits

Outputs and request ids can be awaited without the key: by an epoch, and by a mark on the ids. A waiting record cannot, since the row that it makes
must be deleted once more. Only the last option was built; the others fell on reasoning.

| option | why not |
| --- | --- |
| The caller repeats the call until it says "gone" | A service that posts once and then polls would never see the end. |
| The keys, or hashes of them, in the control log | That log cannot be purged, and a hash confirms a guess. |
| A built-in table of pending erasures | It survives everything. But every catalog, backup and listing would gain a table, and an upgraded cluster needs a deploy to get it. |
| A dead letter or a waiting record that stands for the erasure | A fake row, which every reader of those tables would have to know of. |
| **The holders in the control log, and the keys in the controller's memory** | Chosen. It ends by itself, unless the controller changes while records wait. It then says so, and takes the keys again. |

The controller's node drives it through an ordinary client, so the steps exist once. The protocol only stores the state, under a revision that refuses a stale change.

## What was easy to miss

- I first checked an output by reading the row of the last chunk that named the key. A chunk lies in its shard's partition, and not where its key hashes to, so the read
  found nothing, and the erasure ended early. The test that searches every file caught it. It now asks for the output's oldest record.
- Waiting until *no* waiting record names the key may never end: viewer `42` is also a video and a count. It waits for those up to a fixed event time, for as many rounds as the job has such stages.
- Dropping fingerprints is not enough, since a load makes them again from the live ids. Dropping them after the wait needs the row's tag in the control log. So the erasure's delete retags the live ids.
- Request ids age by epochs, and an idle cluster runs none. It now runs them while an erasure waits for ids.
- Dead letters were matched by whole words, and an Avro length before the key hid it. Any letter with the key's bytes is now named. That names too many for a key like `42`, which costs only reading.

## The smaller faults

| fault | chosen | what lost, and why |
| --- | --- | --- |
| A removed account read on | A faulty file revokes, and grants nothing. | Taking the whole file would let a world-writable one add an admin. Ending all accounts would make a slip an outage. |
| Unknown parameters | A call takes what it reads, and the router refuses the rest. | A list for each call is what had been forgotten for most calls. |
| A long pipeline hung | While replies are stuck, requests are read on and held as bytes, 64 MiB a node. | Holding replies, as Redis does, takes far more, and a wide row has no bound. Reading on at every pause would hold memory for clients that merely wait. |
| Another block size | A file's own groups tell its block size. | Released files do not record it. The cost: a zeroed group goes unreported at opening if every other group happens to start at a multiple of a larger block. The audit of copies still finds the missing pieces. |
| 504 at the memory limit | A tick names the full nodes, and each node refuses what it holds and what comes. | My first form refused only new batches. But the post that meets the limit first has always arrived before the tick, so a serial sender still got 504. No epoch is open at a tick, which makes it safe to refuse held batches. |
| A full port | A connection past the limit goes through the usual handlers, for one request of four kinds. | Fixed bytes for each probe cannot carry metrics or check credentials. |
