# A sink waits at a record that Kafka refuses

## The problem

A sink of 0.8.0 made a dead letter of a refused record, and went on. Its cursor is in Kafka, and its letters were in the cluster, so a backup parted the two. Four known issues came from that. A restored sink skipped a record whose letter was newer than the backup, and a resend wrote a record twice in three ways. Each earlier fix had added something to the cursor, which holds only 4,096 characters.

## Options

| option | why not, or what it costs |
| --- | --- |
| Keep the letters in a Kafka topic, in the same transaction. | That topic would refuse the same record, and users would have to create it. |
| List more refusals in the cursor. | Any list has a bound, and a second restore lost it. |
| **Wait at the record.** | One large record stops the sink, and stops events once the budget is full. Kafka Connect's default is to stop too. |

Waiting also keeps a key's order: a resent ban could come after its lifting. `SinkLetters`, `EarlierLetters`, `PassedRecord`, `RefusedRecord` and the search of a backup for refused records are gone.

`skip` names a record by its place in the output, and `status` gives that and not the key, which an erasure could not take out of the logs. A record is skipped only while Kafka refuses it. Each try sends the record alone, or the topic's log would fill with aborted pages.

## What is stored

- **Cursors that have passed records.** Every release has counted those. A restored sink refuses `oldest` at such a cursor until the start says `+missed`, and carries the count on for a second restore. A handover by 0.8.0 has lost the count, and is taken to have missed some.
- **Letters.** `resend` writes one only if it names this cluster and the topic's id, or with `--topic-lacks-them`. It waits until the sink has caught up, since the record may still come from the output.
- **A letter that is ahead of the cursor.** The sink writes the record from the output, and the same transaction names the letter for deletion. Deleting such letters at the start looked simpler, but the output may have dropped the record while the sink was stopped.

## One writer among related clusters

Two restores of one backup each had a transactional id of their own, so both wrote if both began before either had written. A sink that lacked the right to stop the first cluster's only logged that.

The first idea was to let a restored sink keep the original's transactional id for good. But a restore for a drill, with a topic of its own, would then fence the real sink again and again.
So `Takeover` uses that id once, as a lock. Under it, a restore writes its cluster's id into the original's group, and stops whichever cluster it finds named there. A missing right now refuses the start.

An empty topic used to need no start. It does now if a related cluster's sink has it, because only an operator may stop another sink.

At first an account without those rights could still write to a new topic of another name, so that a drill would need no rights in production. But two such restores on one empty topic would both have written, so the rights are now always needed.

Tests: `SinkPumpTest`, `SinkOutageTest`, `RestoredSinkTest`, and `bugs/replaced/kafka-restored-sink-lacks-right`.
