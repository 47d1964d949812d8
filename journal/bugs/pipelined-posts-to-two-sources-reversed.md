# A pipelined post overtook an earlier one by a shorter path

Found by a model testing [the fix that lets posts to several streams share an epoch](http-two-stream-pipeline-makes-all-stale.md), which had caused it for posts to two sources. 0.9.0 has it too.

**Showed:** one connection pipelined a post to `listings`, which opens an item after a look-up, and then one to `removals`, which closes it directly. Both got 200, and the item was open, in 10 of 10 pairs.

**Cause:** we took the manifest's order for the order of effects. It orders the records of one round, and each round ends before the next begins. Posts of one stream, which have always shared epochs, had the same fault.

| how two posts of one epoch meet in a table | in order? |
| --- | --- |
| ordered stages of one round, also through unions | Yes, by their ranks. |
| the earlier post in an earlier round | Yes. |
| the earlier post in a later round, be it from the same source | No. A look-up on one side counts, and look-ups on both do not. |
| one combining stage | A merge must give the same in any order. |
| a combining stage and another stage of its round | No. Merged records come after the ordered ones, so one direction does hold, but we do not rely on it. |
| an ordered stage behind a combining stage, or behind a table's changes | No. Those records are ranked by partition. |
| an index, a history or a published table | Yes. They follow one row's changes. |
| a window in batch time, and another stage on its table | No, unless the rounds allow it. Two windows write different fields. |
| a timer, or a stage or join in event time | Times order these. Only the stage that stores the waiting records counts. |
| a deploy between the sending and the epoch | Whatever the new job allows. |

| option | verdict |
| --- | --- |
| A post to another source always waits. | Misses one source with two paths, and slows sources that share no table. |
| The node holds a post back, by its loaded job. | Needs nothing in the catalog. But all posts are then in flight at once, and the later ones run out of time. |
| **The catalog records which sources can overtake which.** | Chosen. A port knows only the catalog of a named job, and a post that waits in the port has no deadline. |

**Fix:** `Overtakers` follows each source through the plan, at each deploy and when the upgrade is finalized. `PostOrder` holds a post back until those that it could overtake have their answers.
A post now names its own stream as a predecessor too, and `Turns` applies the rule again by the job that will run the epoch. A node ignores that name unless the source can overtake itself, so one stream's posts still share a read task.
The catalog that an account with rights on single tables gets lacked the flag of the finalized upgrade. It now has the flag, and the entries of its own imports.

**Cost:**

- A post that could overtake takes an epoch, and counts as lag meanwhile. Sixty posts to the two sources by turns took 7.7 s, and 118 of another client's 170 reads were stale. Sixty to one source took 0.7 s, with no stale read. This part of the earlier bug [is open again](../../bugs/overtaking-posts-make-all-stale). A mark on only the tables that the posts reach would narrow it, and is not built.
- With a source that can overtake itself, every pipelined post takes an epoch, even in one stream. 0.9.0 was quick there, and wrong.
- The rule goes by tables and not by fields or keys, so it also holds back posts that would never meet.
- The catalog has a new field, and each deploy plans the job once more.

**Not covered:** until the upgrade is finalized, one stream's posts share epochs as in 0.9.0. If the controller has not loaded the job when the upgrade is finalized, every post waits until the next deploy.

**Tests:** `OvertakingTest` has a case for most rows of the first table, and runs 60 random jobs both with shared epochs and with an epoch for each event. `PipelinedPostsTest` covers the port, and `PredecessorsTest` the deploy, with the mutant `overtake-predecessors`. The finder's script gives 0 of 10 in all four of its orders.
