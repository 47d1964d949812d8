# A pipeline that alternated between streams made all reads stale

Found by an independent check of [the fix for the order of pipelined posts](admitted-pipelined-posts-out-of-order.md), which caused it.

**Showed:** one connection pipelined 60 posts of one event, to two streams by turns. They took 15 s, where 0.9.0 took 0.2 s, and 239 of another client's 285 reads were stale.

**Cause:** an epoch folded its streams in the order of their names, so a post to another stream waited for the commit of the one before it. It counted as lag meanwhile.

| option | verdict |
| --- | --- |
| Do not count a waiting post as lag. | Reads that lack it would be unmarked. |
| Refuse posts that would wait over two intervals. | Programs that worked on 0.9.0 would fail. |
| Tick at once when a post waits for its turn. | Not built. It would also help posts with updates between them, but only on an idle cluster: at 230 ms an epoch, 60 posts still take 14 s. Any client could make epochs follow each other without a gap. |
| **A batch names the events that it must follow.** | Chosen. |

We first guessed that the engine sorts by the streams' names, and that the last option would reach into lineage. It does not: a record's rank is its read task's place in the manifest, and lineage holds input that is already sorted. So only the controller's list changes.

**Fix:**

- `PostOrder` sends each post at once. For each other stream with an unanswered earlier post, it names the offset that the stream must reach. Naming only the post before would not do: that one may be a resend, and so committed, while an earlier one is not.
- A node starts a new attempt for a batch that names more than the attempt's first batch does.
- `Turns` puts each range of the manifest behind its predecessors, and leaves it out if one is neither committed nor in this epoch. The posts may go through different nodes.
- A predecessor may be refused, and two connections may name each other's offsets. So a node turns a batch back at the third tick that finds its predecessors uncommitted. Each try names only the posts that are still unanswered. The second tick would be too early, because a predecessor often just misses the first.

The same 60 posts now take 0.2 s, and none of 36 reads is stale. None of 20 pairs takes effect in the wrong order. On five processes, 640 posts went to seven streams at random, in six pipelines, and each of 198 rows had its last post's value.

**Cost:**

- Batches and reports have a new field, which ports use only once the upgrade is finalized. Until then, and between jobs, each change of stream still takes an epoch.
- Each change of stream is a read task of its own.
- A post behind one that the cluster refuses, as for a gap, waits until it is turned back. Later posts of its stream may then meet a gap, and take an epoch each. Twenty posts with one such gap took 5.5 s, and 0.9 s without it, on an overloaded machine. Such a wait makes reads stale.

**Later:** the manifest orders each round alone, so this fix [reversed some posts](pipelined-posts-to-two-sources-reversed.md). Those wait again.

**Tests:** `PipelinedPostsTest`, `ManifestTest`, and `PredecessorsTest` with the mutants `fold-before-predecessors` and `wait-for-predecessors-for-good`. The first mutant survived the test's first form, which compared a field that scripted events never write. The simulator's seeds send no batch with predecessors.
