# Formats that can grow

## The problem

The codec wrote a record's components in order, with no length, under a tag that was the hash of the class's simple name.
So a record could neither gain a field nor be renamed. A review renamed two decisions in a copy, and all 168 tests of `wire`, `core` and `storage` passed, although the control log had changed.
Fixes had gone round the format instead: fake sources in the catalog, offsets used as registers, seven request types that only wrapped another, and clients that matched on English.

## Options

| option | for | against |
| --- | --- | --- |
| A length before every record, and defaults for missing fields at its end. The review proposed this. | An old reader can skip what it does not know. | Every nested record needs its size before it is written, so a second pass or a patch afterwards. The hand-written layouts of reads, rows and journal entries all change. Released data has no lengths, so a second reader is needed anyway. And skipping is the wrong default: a node that ignored an unknown option of an update would apply it wrongly. |
| A trailer on each message, with the new fields of all its records. | Released bytes stay valid as they are. | It works only where the message's end is known, and a released client refuses bytes that are left over. Nobody could read a dump. |
| Protobuf or SBE | Growth for free. | Sealed records and exhaustive switches go, and the released data still needs the old codec. |
| **A format number for the whole message, and each new component names the format that added it.** Kafka's messages grow so. | No byte and no branch is added for a record: the form for each format is put together once, from method handles. One mechanism reads old data, and writes to old clients. | A reader cannot read a later format. It says so, and a rolling upgrade must write the oldest member's format until all have been upgraded. |

None of the losers was built: the choice follows from the released formats, and not from a measurement.

## What was built

- `@Tag` pins each record's old hash as a number. `@Since` marks a new component. `StoredCodec` puts `0xff` and the format before a stored record; no bare stored record starts with that byte.
- The golden file was written by the released jars, from a generator that fills each component with a different value. It holds the components' names too, because a round trip alone does not notice that two longs have changed places.
- A stream's state rides in the same `Consumed` as its offsets. The offset is its version, so setting it is a compare-and-set and needs no lock. A stream keeps the states since its oldest remembered commit, because a backup pins an epoch that may be a few commits old.
- The catalog's fake sources became `Declarations` and `DeployTimes`. `ReleasedCatalog` converts a catalog where it enters the state: from a snapshot, from a replayed deploy, and from a backup.
  Each fake source leaves an empty one behind, and the fake table stays empty, because stage ids in lineage count the tables. The released client packs events by one of those sources, so the client port adds that one to its map.
- A batch has a `BatchKind`. Before, four prefixes of 0xff bytes stood in an event's place, and every batch was searched for them, so an event whose doubles were that NaN was misread. A read task has one kind, and so has a stored batch.
  Kafka's format is one of the `BatchOptions`, and no longer a state of the connection. `ReleasedBatch` reads the prefixes in a batch that 0.6.0 stored, and in its dead letters.
- The released client's wrappers are decoded at the client port and turned into options. Its reads are encoded again and join the batched path, so a service that is not upgraded keeps most of its speed.

## Wrong guesses

- Turning `LastMap` into a flag compiled cleanly and broke two places that had used `instanceof ClusterMap` to mean "has a quorum". A search for that test found them before the tests did.
- The control log has a transport of its own, whose version had never changed. So an old and a new node could have formed one Raft group, and the old one would have been sent records that it cannot read. Both transports now share one protocol number.
- That number was first sent in place of the frame's magic. Then a port scan, or a TLS hello at a plain port, would have been reported as a node of some future release.
- One kind for each batch seemed to need no more than a field. But a restore with new lifetimes mixed rows with and without deadlines in one batch; it now sends the others with the deadline `RENEWED`, which is the same during a restore.
  And a dead letter had kept its record's prefix. Now its stage says in which form it holds the record. Splitting a given-up Kafka array into one letter for each event would have been neater, but those letters could overflow the epoch again.
