# Retries: refuse where the cluster cannot know

Six bugs had one cause. Where the cluster could not tell whether a write was a repeat, or whether it would apply, it guessed and said yes.
Scripts on five real processes showed five of them on 0.6.0, and a simulator test the sixth.

| what happened | now |
| --- | --- |
| `curl --retry` applied a keyless `add` twice. | 400 `key_required`, with a header to copy. |
| A retry after `key-lifetime` was applied again. | 422 `key_expired`, by the key's fingerprint. |
| Other events at taken offsets got 208, and were dropped. Their tail was applied. | 422 `uncompared`, and nothing is applied. |
| After `READONLY`, a cut-off node gave a pool rows from before its own update. | `UNAVAILABLE`. The poll for a quorum, which only narrowed the case, is deleted. |
| An add during pieces was acknowledged, and became a dead letter. | Refused as busy until the pieces end. |
| An empty batch skipped another sender's offsets. | Refused, if the stream has no gaps. |

## Fingerprints

[The earlier page](bugs/core-late-retry-applied-twice.md) proved that no store of fixed size can tell all used keys from new ones, and stopped there.
The proof holds. But a store can say how far back it knows, and a key that carries its time can then be refused. Other keys get days in place of twelve minutes.

| option | why not, or why |
| --- | --- |
| A Bloom filter | At the 10 to 20 bits a key that make it attractive, it refuses one new update in some thousands. |
| Sorted runs, 8 bytes a key | Smallest, and immutable runs suit checkpoints. But a new key must be looked for in every run, and merging needs workers and a way to free memory under readers. |
| Make the fingerprint when the answer expires | The ledger's pages expire in all partitions at about the same time. By arithmetic that is two million inserts at once on the protocol thread, at 50,000 updates a second. |
| Rows of a hidden table | Checkpoints and backups would come free, but a row takes several times as much, and counts against input. |
| **One hash table a partition, filled when the id is filed** | One probe a look-up. It is split into shards of 16,384 keys at most, so no rebuild is long, and a shard is a natural page for checkpoints and backups. |

Only the last was built. Its details:

- **A delta has no fingerprints.** A load makes them again from the delta's request ids. If an id has expired since the last checkpoint, the next one is a base. At the default lifetime that is rare.
- **The replicas need not agree.** Each drops its oldest keys by its own node's memory, and states its own horizon. So nothing is added to lineage but one byte, which says whether an id is a caller's key.
- **A slot has 14 bytes:** 64 bits of the id, a date, and 16 bits of the row's key, by which an erasure finds its fingerprints. Taking those 16 bits out of the 64 was weighed. A viral row with ten million keys would then have refused a new key about every half hour.
- **An erasure leaves one mark,** with the date of the newest fingerprint that it dropped. Without it, a timed key of another row with the same 16 bits could have been applied twice.
- **A new cluster refuses no old key,** since it has forgotten none. An upgraded one knows keys from the upgrade on.

Measured alone, with 1,600 partitions, up to 36 million keys and a host that was full of other work, in two runs:

| for each update with a caller's key | ns |
| --- | --- |
| the look-up, at the owner | 240 to 380 |
| the insert with its share of rebuilds, at the owner and at the standby | 500 to 830 |
| dropping the oldest, once memory is full | 380 to 430 |

A key took 19 bytes. Most of the time goes on cache misses on the way to the shard. Updates under the Java client's own ids, as Tidewater's are, pay none of this.
The cost was not measured on a cluster. One saving is left: a key without a fingerprint cannot be in the ledger, so its look-ups there could be skipped while nothing recent has been dropped.

## Resends

The review proposed to compare a batch only with the control state's checksums, and to delete the four other layers. Two went. Three stay, each for a case that a test holds.

| layer | fate |
| --- | --- |
| The question to every member (`Witness`) | Deleted. A resend is now answered at once, and never waits for a silent node. |
| The ports' patch for sums that callers share (`SharedSums`), which matched on English | Deleted. A post is `standalone`, and is never summed with others. |
| A node's own recent events | Kept, and asked only locally. Ports send a stream's posts to one node, so without a fault a resend that is cut otherwise still gets 200 or 409. |
| Sums of a producer's consecutive batches | Kept. Nothing else stops a producer of 0.6.0 before its new events, when it differs in the middle of its stream. |
| The client's proof from offset 0 | Kept. It alone survives a change of node during the resend. |

Reading what depended on `Witness` showed two things that the first plan had missed:

- **It hid that most posts had no checksum.** The control state kept 16 ranges, and the parts of small ones. A pipelined post that lost its answer with its node could get 208, which passed for success, and would now have got 422.
  So each post leaves its own checksum, for a stream's last 1,024. A producer's batches leave none, since that would add bytes to every commit of a fast stream.
- **It decided races.** The first plan kept only the sum from offset 0. But a producer's waiting batches were summed when they arrived, and not when a rival's range took their offsets. So the loser's later batches would have been applied. The sums now run at both moments.

A producer's batch that straddles the stream's end still has its new events applied, and its future names the offsets that were not. Refusing it whole would stop a producer that starts again from offset 0 on a stream whose whole checksum is unknown.

## Adds during pieces

Refusing only during a stored batch's pieces, and giving way during the others, was weighed. But a piece of saved updates can move a field through `changes()`, ahead of an add that waits behind it.
One rule for all pieces is exact, and goes when pieces do. Its cost is that adds are refused for as long as pieces wait for memory. Sets, deletes and conditional updates go on.

## Skipped offsets

[The earlier page](bugs/clients-empty-batch-skips-stream.md) feared to strand a sender with gaps. A node can now tell a producer's batch from one that is sent by itself, so only the latter is refused, and only if it has neither events nor a state.
Whoever may post to a stream can still fill its offsets. The other sender then gets a refusal, and never a success.
