# Kafka: one position record, public calls only, and outputs that wait for their sink

## The problem

Six scripts showed it. A rolling restart of the brokers, or a restart of Tidetable with a backlog, stopped a sound source with "Kafka has lost records". An outage that was longer than an output's time
lost about 80 of 100 records. A restored output hid its gap, a bad setting was deployed, and a sink needed a right that nothing named.

Behind them lay three things. A partition's position was in five streams that committed apart. Brokers were judged by a failure detector of our own, built on Kafka's internal classes. And an output knew nothing of its sink.

## The source

**The false stops** had one cause: the consumer lists a partition whose fetch came back empty, and the check took that for "the record is gone". A check now ends only with a fetch that has passed the record.

**The position** is one `PartitionState`, which commits with its batch. The stream's offset still has the leader epoch and Kafka's offset in its digits. A plain counter was considered and is wrong:
two nodes may read one partition for a moment, and with a counter the second batch of one could follow the first batch of the other, although those ended at different records.

What to do when the last record is gone:

| option | verdict |
| --- | --- |
| Ask for `cleanup.policy`, as before | The brokers give only today's policy, which stopped a sound topic that had been compacted once. |
| Store the policy too | Still wrong if it changes twice while the source is stopped, and no help on a compacted topic. |
| Go on at every gap | Skips records of a restored log that has a transaction's marker there. |
| **Keep the checksums of the last eight records** | Chosen. Compaction removes records and adds none, so any other record in that range is proof, whatever the policy and the timestamps. |

The check by timestamps stays, since it reaches further back and now costs two numbers. What remains is a restored log in which compaction has removed every witness. A consumer cannot tell that from the log that it read.

Today a source whose log has none of the eight looks at the last record that is left below its offset. It reads on, with a note in `status`, if the topic is compacted and one of these holds:

- That record is the one that was read for one of the partition's last 32 keys.
- The topic has `message.timestamp.type=LogAppendTime`, and that record is no newer than the last that was read.
- No record is left there.

If retention has removed exactly what was read, as in a quiet topic, no earlier record is left to miss. The source then reads on, and `status` has a note.

**Public calls only.** `BrokerSurvey` and `ControllerProbe` are gone. Each node makes two requests every 250 ms to describe a topic and find its ends, plus one to each further leader of its own partitions, where it asked every broker.
That is by reading the code, and was not measured on a fleet. A topic is described by its id, which takes one round trip where a name takes two, so a distant broker is no more often stale than before.
The price is the one that was foreseen: a broker that is cut off from its controller can hide records until the probes are made anew, every 15 s, and reach another broker. That broke P6, and [the survey is back](kafka-broker-survey.md), on public calls.

`TopicWatch` read the consumer's topic id by reflection. [An earlier try](library-assumptions.md) to ask a broker instead had failed, partly because a consumer that has lost the id fetches by name for a moment.
`TopicIdCheck` therefore asks with the records in hand, and goes on asking for two seconds after each change of metadata. A broker that lags behind a deletion, a creation and a write can still fool it.

## The sink

**Where to hold records.** An output's rows already expire by a clock of their own, which leaves out the cluster's stops. So the sink only has to limit that clock, and the engine, lineage and checkpoints do not change.

- The limit is a decision of the controller. Deriving it while the control log is applied looked simpler, but a replay of an older release's log would have set limits in the past, and brought back rows that some nodes had freed.
- The first idea was to stop the clock at the time up to which the sink has written. That holds records which are in Kafka already, from the first second of an outage. The limit is that time plus the output's time, except for records from before a deploy that changed either.
- The budget counts only records that are past their time. Counting the whole backlog would push back on a job whose output was sized for just such an outage.
- The sink's node does the counting, by reading each overdue record once. Counting in the owners would have needed a new field in the rows, and so changed what lineage replays to.

**A refused record** becomes a dead letter at once. It used to stop the sink until the output dropped it, and the records behind it were spilled to a file meanwhile. With records that never expire unwritten, that wait has no end. The file and the read-ahead are gone.

**An old cursor from a deposed coordinator** would write records twice, and the survey had guarded against it.

| option | verdict |
| --- | --- |
| Commit the cursor back as proof | Not fenced: a paused writer could overwrite its successor's cursor. |
| Commit a random number under a second key | Needs a second partition, which a topic may lack. |
| **Offer an offset in a transaction that is then aborted** | Chosen. The real coordinator holds back its answer while that is open, and a deposed one answers. It costs each new writer half a second or more. |

**A restored sink** compares its predecessor's cursor with the ends of the backup's shards. If the cursor is further, it refuses every start but one that says `+repeat`. It cannot know of a second restore of the same backup, or of a first cluster that is still running.

**The gap after a restore** is one row in the output's table, which a reader looks up with its first page. Giving followers the backup's records was rejected: their epochs mean nothing in the new cluster, and a sink would get them twice.

## Misnamed fields

A deploy samples the newest records. It looks only for fields that are new to the topic, or a rare field could block every later deploy. The deploy that ends a restore is not checked, since nobody can give it a parameter.
A rollback is not checked either. A deploy that changes the topic, `envelope`, `format`, the brokers, the registry or their credentials checks all fields.
Records from before a field first came do not count, nor do those that have none of the fields of a source with a key. A deploy or rewind that starts in a topic's past also tries the first 1,000 records that it would read, with all fields.
