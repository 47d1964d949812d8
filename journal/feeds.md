# Feeds

**Problem.** The abuse job needs the counters, and a fold cannot read another job: a replay would see other rows.

**Decision.** A feed is an ordinary stream. One node of the follower reads the upstream's output as a client, and the cursor is the stream's state, so it commits with the records.
`publish` is `changes()` sent to an output, and a copy is a source with one fold. The engine's hot paths did not change.

| question | options | chosen, and why |
| --- | --- | --- |
| Who decides that a table can be followed? | The follower's deploy adds a stage to the upstream. The upstream publishes. | The upstream, since it pays the memory, and another team's deploy must not change its job. |
| An upstream epoch that is over a batch's 8 MiB | Split it over 16 streams and give up whole epochs. Store it and apply it in unreadable epochs. Close a gate. | A gate. The state says "not whole", and meanwhile the controller admits no other events and reads are stale. A snapshot is the same case. |
| Does live input go on while a snapshot loads? | Yes, with the snapshot as bulk input. No. | No. Each look-up in half a copy would be a wrong answer that nothing corrects. |
| Offsets | The upstream's epoch. A count. A count and a random skip. | With a skip. Batches are pipelined, since waiting for each commit would add a whole epoch of lag. Two nodes may both run a feed for a moment, and with plain counts one's batch could follow the other's. |
| A new stream after a restore | A new name. A new origin in the state. | The origin, which also holds the versions since which both sides have had the same fields. That catches a rollback that stopped publishing for a while, which loses changes with no gap in the output. |
| Loading a copy again | Delete only the missing keys. Delete all first. | All first. It needs no memory, and nothing can see the empty copy but the follower's own `changes()`. |

A backup takes the follower first, so the output's records between the two snapshots would be lost: a restore starts outputs anew. The backup keeps them, and the restore sends them.

An erasure runs in the upstream, waits for the feed, and then runs in the follower. That was not enough. Records that wait for the watermark can make the row again later, so the follower's erasure stays pending until the upstream's has no holder left.
