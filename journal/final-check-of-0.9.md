# The final check of 0.9.0

A model that wrote none of the code recorded clients of real processes at `b8f86b2f7`, and compared each answer with a model of its own job. **No answer was wrong, and no write was lost or applied twice.** One small thing was found, in the rehearsal.

Five nodes, a Kafka broker and the clients shared five cores. So the load was light, and no time here measures the product. Except in the runs of the rehearsal, the nodes had only the quick compiler, the serial collector and `worker-priority = normal`.

## The promises

| promise of the brief or the manual | how the record was judged |
| --- | --- |
| P1 and P2: an acknowledged write is saved, and applied once | The final rows have each event, Kafka record and update once, and nothing else. A retry gets the first answer. |
| P3: a read shows one whole epoch | Each row that was read equals the model at the answer's epoch. |
| P4: a client's epochs never go back | This is judged for HTTP tokens, Redis connections and watches. |
| P5: the next batch sees an update | Every epoch from an update's stamp on holds it. |
| P6: an unmarked read is fresh | It has its rows' writes that were acknowledged two intervals before. |
| P7: a node that is cut off refuses writes | Only the history check below judges this. It also judges P1 to P6, and that a client sees its own updates. |
| Windows, joins, indexes, derived tables, histories, past rows, watches and outputs are exact | Each equals the model at the answer's epoch. A join is compared at the end. Windows and derived tables are not judged in stale reads. |
| An upgrade loses nothing, and can go back until it is finalized | The same rules hold throughout, and each step ends as the manual says. |
| A restore keeps rows, offsets and keys | After the restore, the missing events and all updates are sent again. Every table must then equal the model. |
| A rehearsal touches no data | Rows, outputs, metrics, logs, backups and files have nothing of it. |

## The runs

One job was written from the manual. It has three windows, a left join, two indexes, a history, a derived table and an output. It notes each event's epoch, so that the model can work out every table at every epoch.
In the first two runs it ran both as `main` and as a named job, and read HTTP posts and Kafka transactions, some of them aborted. Updates, reads and watches went through HTTP and Redis. The `watch` command was the only Java client.

| run | records | events | what was done | result |
| --- | --- | --- | --- | --- |
| from 0.8.0 | 26,358 | 31,616 | All nodes of 0.8.0 were killed under load, and started on 0.9.0. A deploy added the new features. The controller was killed during a second deploy. | Every rule about data held. That deploy said "outcome unknown", at which the script gave up, so the run ended on four nodes. |
| a rolling upgrade | 62,147 | 85,639 | A node was killed during a deploy. Then came 19 pauses, 12 of 220 to 890 ms and the others of up to 4 s, with 26 fences. Seven restarts followed, four by SIGTERM and three by SIGUSR1, and one of them took a node back. A deploy and a backup ran on mixed releases. After `finalize`, that backup was restored into 0.9.0, with 24 partitions in place of `main`'s 32. | All 33 rules held. `finalize` was refused until the last node had moved. The earlier release then refused to start, and changed no file. |
| the rehearsal | 1,162 | 1,977 | Nodes with the shipped JVM options rehearsed in a new cluster, and one did so after a restart with rows. Backups were taken during a rehearsal and just after one. Two nodes were killed. | Every rule about data held. No count of events, reads or rows had moved before the load. A search for the rehearsal's names found its scratch files while it ran, and nothing at the end. |
| the history check, through an upgrade | 119,158 | 21,368, and floods | This earlier check has Java, HTTP and Redis clients with TLS, and a job in `main` that a named job follows. It ran at a fifth of its pace through seven restarts, one of them back, and `finalize`. On mixed releases came a pause of 5 s, an empty disk, an old disk, a controller that was cut off, and a split. After `finalize`, all nodes were killed, and some returned empty. | All 57 rules held. |

## The checkers can fail

A record was falsified once for each of the checker's 34 rules, such as by a doubled event, a missing change or an older epoch, and that rule had to break. All did. The eight rules of a restore were tried on a copy of a run's final tables.
The first try showed a gap: of a key that one read named twice, only the last row was judged. That was mended. The run of the rolling upgrade was judged again, and held.
The history check's own 16 falsifications were not all run again on its new record.

## The find

**A rehearsal can break off although no client has sent anything.** With this job and 1,024 partitions, all 12 rehearsals that ended logged `broke off its rehearsal` after 1 to 10 s, and no node tried again. So an operator who waits for `rehearsed` on all nodes waits for ever.
In the control, which had the example job, all five nodes were still rehearsing after 17 s. By reading, the job's empty epochs count as real work once the rehearsal crowds the cores. More cores may hide that.

## Runs that do not count

- A history check of a named job ran while other work took half of the cores. Only three updates were acknowledged. No answer was wrong, but fresh reads had not returned by its end.
- Several runs were given up for mistakes in the checker's own scripts, and have no verdict. A first run of the rehearsal, beside a named job, was stopped once all five rehearsals had broken off.
- In a first history check of the upgrade, the first upgraded node was ended by SIGKILL 22 s after its start. The script had not sent that signal, and the sender was not found. Other tests were killing processes on that machine, and process ids came round every few minutes. That run has no verdict.

## Not checked

- A whole rehearsal, and load or a fault that surely arrives during one. Each had broken off by then.
- Slow disks, slow or lossy links, power cuts, heavy load, and more than five nodes.
- Lost or old disks and cut links beside windows, joins, histories and Kafka. Cut links and lost disks beside Java writers of a named job.
- Pauses of over 4 s with Kafka. The logs do not say which of the fences were early ones.
- The upgrade through `cluster start`, systemd or Helm. Each node was started with `tidetable node`. No Java client of 0.8.0 ran, and no backup of 0.8.0 was restored.
- The commits after `b8f86b2f7`.

## The check after the last fixes

Another model that wrote none of the code repeated the check at `8fcdf6c00`, on five cores. **No answer was wrong, and no write was lost or applied twice.** Twice, health did not return within the check's limit.
A *comeback* is a pause until a node is fenced, after which two other nodes are killed and lose their disks. The history check ran at a fifth of its pace, with Java, HTTP and Redis clients.

| run | size | what was done | result |
| --- | --- | --- | --- |
| history, `main` | 65,984 records | Two nodes were cut off. Three comebacks lost the disks 0.3, 0.6 and 6 s after the return. | All 57 rules held. All 16 falsifications of this record were caught. |
| history, a named job | 103,268 records | Two comebacks (0.3 and 0.6 s), slow and lossy links, two cuts, an old disk, a pause and a killed job. Then all nodes were killed, and not all kept their disks. | 56 of 57 rules held. See the first find. |
| history, 1,024 partitions | 9,095 records | A pause and two cuts. The load was to arrive during a rehearsal, but none began in 40 s. | All 56 rules held. |
| ten keys on six nodes, in `main` and a named job | 126 checks | Two restarts of one node, one of all, a drain, imports, a retirement and two lost disks. | All held, and the cluster became healthy each time. |
| a job that is not deterministic | 93 checks | All nodes were killed, one disk was emptied, and `accept-replay` was run. | All held. |
| nine nodes, two partitions | one run, and a control of 21 checks | An owner was paused for 3 s. | See the second find. |

Each find was seen once, and its cause is not known.

1. **After the kill of all nodes under load, health took 196 s, against a limit of 125 s.** The first update was acknowledged after 118 s. Seventeen JVMs shared the five cores, and were probably starved. As many nodes and jobs with no load and almost no rows were back in 31 s.
2. **While every node lost 0.5% of its packets, the paused owner was still fenced when the run ended, 58 s later.** After 45 s, a partition was still short of copies. Without the loss, the cluster was healthy in 7 s.

A first run for `accept-replay` (122 checks) broke two of its own expectations, and no promise. It never came to need that command, and it expected a refusal when an `admin` deleted a history, which the manual allows. Its updates of an output and an index were refused. Six more such updates, in the run with ten keys, lacked an idempotency key and are not counted.

Not checked: slow disks, power cuts, load during a rehearsal, Kafka, and the exact races that the simulator's seeds found.
