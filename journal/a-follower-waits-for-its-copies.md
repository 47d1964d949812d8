# A follower waits for its copies

**Problem.** A look-up in an old copy writes a wrong row for good. [The gate](who-closes-a-followers-gate.md) closed only at a decision, and no decision marks the end of a crash, a hang, a stuck feed or an upstream's walk. After a crash, [10 of 10 plays of banned viewers were paid](bugs/admitted-follower-looks-up-old-copy-after-outage.md).

**Rule.** A copy lags unless its feed has shown that the committed copy is at most two intervals old. The feeds already told the controller their lag, for the stale mark. They now add what they have yet to send as a step of its own, so that one feed's lag can be told from the others'.
While a copy that some stage looks up lags, the gate is closed as for a load. A new controller knows of no copy that is level, so it starts closed.

| option | why not |
| --- | --- |
| Close the gate at each kind of outage. | That list had missed a case twice. Demanding proof needs no list. |
| Wait for every copy. | A job that only serves a copy would stop with its upstream. Such a copy is only marked. |
| Hold only the sources whose events can reach a look-up. | A held source would look silent to a watermark that it shares with the others. |
| Count the copy's batch that the same epoch admits. | The epoch may still leave that batch out, for a large batch or for lack of room. Going by committed offsets is simple and safe. It may cost an overloaded follower a short epoch after each long one, which was not measured. |
| Refuse events at the first lag. | A hiccup would drop every backlog. Events wait for four intervals first. They cannot wait for ever, since they would use up the room that the copy's batches need. |
| Go on with the old copy if no job publishes the table. | The table may have had changes that the copy missed. The operator can deploy the follower without the look-up. |

**Updates** cannot wait, since the next epoch must apply them. A node refuses those whose changes look a copy up once a tick has named a lagging copy, and also when it has had no tick for four intervals. So such an update may still find a copy that is about six intervals old.

**Still open.** The deletes of an erasure go on with an old copy, since a paused or removed upstream must not keep a person's data. A follower at its memory limit fires its timers on the old copy, since only they can make room. Nodes of 0.9.0 say too little, so the wait begins when the upgrade is finalized.
