# The final check of the upgrade, the old bugs, and new features beside old ones

A model that wrote none of the code made this check on real processes, starting at `910fe9ae`. It also made the fixes below, which nobody else has checked.
The machine was overloaded by other work, so nothing here is a timing.

**No run lost or reordered a write. One run doubled two late retries, after the restore of a backup of 0.6.0.** One command could stop a job's feeds for good, and three of 0.6.0's commands misbehaved against the new nodes.

## Bugs, all fixed

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| After the restore of a backup of 0.6.0, a retry that came after its key's lifetime was applied again. 0.6.0 did the same, but the manual says that such a retry is refused. | A restore drops keys whose lifetime has passed, and relies on their fingerprints. That release saved none. | The restore makes a fingerprint for each key in the backup. Keys that had expired before the backup stay unknown. | `ReleasedBackupsTest` |
| After `close-streams feed:`, a follower stayed stale for good. Any shorter prefix, such as `feed`, would do the same. | A closed prefix also covered the stream by which the nodes feed a follower. | That stream is never closed, like those of sinks and resends. | `ClosedPrefixTest` |
| 0.6.0's `job deploy` hung for a minute, and ended as "outcome unknown". The manual said that it was refused. | The port could not read the request. It took the refusal's id from a fixed offset, where a request with a ticket has a second tag. A current client's deploy that the port turned away unread had the same fault. | The id is read behind that tag. The three old deploy requests are translated, since the nodes make every check of a deploy of `main`. | `RetiredDeployTest`, `ClientPortTest`, `faults/upgrade` |
| 0.6.0's `erase` was accepted. By its code, it says "gone" without waiting for outputs, request ids or named jobs. | Those waits are in the new client. | It is refused at its first request, before it deletes anything. | `ClientPortTest`, `faults/upgrade` |
| 0.6.0's `drain` was accepted. By its code, it says "drained" once `main` has left the node. In the one trial, the named job had left too. | The new client joins the jobs' states. | It is refused. | the same |
| `cluster start` failed in a local cluster with a retired node. | The retired node ended before a controller had answered, so the command took that for a crash. | The command waits for a controller's answer. | `LocalClusterTest` |
| A data folder that was written on a second file system with larger blocks, and then moved again, was reported as damaged. Moving it back to the first was enough. | Only the first and the current block size were known, so padding looked like lost blocks. | An empty file records each further block size. | `BlockSizeTest` |

Translating the deploys opened two ways to do harm, which are refused: an old `restore` that resumes an interrupted one, and an old `rewind`.

For the block sizes, the file `cluster` could have grown to the largest size so far. But that rewrites the one file without which nothing else can be read, and forgets the smaller sizes.

## Judged to be no bug

- **Two runs of `ingest` on one file each report all events as committed.** Both statements are true, and each event is applied once. The two runs send equal batches at equal offsets, which is just what a resend is, so the cluster cannot say whose batch was first.
- **A node that dies while a new named job is being founded keeps that job `starting`.** The deploy says so, and the job started once the node was back. Founding it again on other nodes could make two clusters of one job.
- **0.6.0's client can set a capped list to any string.** The row's next event then failed. `docs/upgrading.md` warns of it.

## The scripts of old bugs

There are 102 scripts, for the bugs of 0.5.0 and 0.6.0.

| commit | right | showed their bug | not set up |
| --- | --- | --- | --- |
| `910fe9ae` | 90 | 0 | 12 |
| `910fe9ae`, nine of those twelve again | 9 | 0 | 0 |
| `c2bc68c2`, the frozen commit, with 11 unfinished | 78 | 0 | 13 |

The nine had failed to start because the checker ran another cluster on their ports. The other three rely on details that have changed on purpose. [Their copies](../bugs/replaced) passed on both commits.

**The run at `c2bc68c2` is incomplete.** The machine's load was over 200 for much of it. These scripts show nothing about that commit:

- Not set up, mostly since a cluster did not form or a command timed out, and not run again: `control-zone-holds-majority`, `disks-failing-journal-blocks-restart`, `disks-large-state-no-restart`, `disks-regroup-moved-voters`, `disks-scrub-repair-starved`, `edges-param-deploy-reverts-jar`, `edges-topic-added-after-rewind`, `edges-viral-key-dead-letters`, `engine-replay-stack-overflow`, `engine-shuffle-outgrows-memory`. The load is the likely cause, but there was no control.
- Unfinished when time ran out: `disks-other-block-size`, `reports-sink-page-never-commits`, `reports-wrong-clock-makes-events-late`, `stress-burst-stops-input-for-good`, `stress-one-read-kills-node`, `stress-saved-updates-crash-loop`, `stress-slow-readers-stop-input`, `stress-waiting-reads-kill-owner`, `stress-work-buffers-never-freed`, `time-later-stage-outruns-second-clock`, `time-reboot-leaves-slow-stream-late`.

Two of the copies' `--control` runs passed there. That of the rewind was not set up, since a command timed out.

## The upgrade

`faults/upgrade` gained a Kafka source that is killed in mid-stream, two files that are ingested again without a stream name, one as it was and one grown, and more of the old commands.

| run | result |
| --- | --- |
| 1 | Not set up: the checker's own edit did not compile. |
| 2, with Kafka and the files | Passed. |
| 3, the earlier script, by mistake | Passed. |
| 4, at `865e5214`, with all old commands | Failed on a wrong expectation: the old `rewind` gives up by itself, with "not being read yet", before a node can refuse it. |
| 5, at `1ddaf666` | Passed. |
| 6, at `c2bc68c2` | **Failed.** The upgrade in place held. After the restore, two retried adds were applied twice. The run took 17 minutes in place of four, so their keys' 700 s had passed by then. |

Run 6 found a real bug, which the first table has. **The script has not run again since that fix,** and the new assertion was seen to pass with the fix, but was not run without it.

## Meetings

The jobs and the model were those of [an earlier check](independent-check-0.7-disk.md): rows that hash their events in order, capped lists, event time, a fan-out, an output, and a second job with a copy and a feed.
Clusters had five or six nodes, 5 to 12 partitions a job, and light load.

| tried | result |
| --- | --- |
| A session token, a made-up idempotency key, an output's cursor and an erasure's number of 0.6.0, used after the upgrade | All worked. A listing's cursor got 410. |
| After the upgrade: a rollback to a version that 0.6.0 had replaced, a pause, a deploy that publishes, and a named follower | Equal to the model. |
| 0.6.0's `status`, `get`, `update`, `export`, `import`, `follow`, `dead-letters list`, `accept-clock` and `retire`, beside a named job | Equal, and the copy followed the import. |
| An `ingest` of 600,000 events that 0.6.0 left half done, finished after the upgrade, as it was and grown | Each event once, in order. |
| A `restore` that 0.6.0 left half done | The old command was refused, and the new one finished it. |
| 0.6.0 started on upgraded folders | It refused, with an obscure message about format -16384000. The folders were unharmed. |
| A TLS cluster of 0.6.0; then `table drop`, a named job that takes the table's name, and a rollback that wants the name back | Each clash was refused, and no old row showed. |
| A named job with a Kafka sink and 8 MiB for rows. Under load: the controller killed just after a follower's deploy, a dead node retired, and a disk wiped | Exports, a top query, pipelined Redis reads of both jobs and the topic were equal to the model. |
| The controller killed during an erasure | The erasure named the dead node and waited for it. Afterwards only the retired node's folder had the key, as the manual says. |
| A backup by the nodes while the broker was down and the controller was killed; its restore with `--restart-lifetimes`, during which all nodes were killed; then rollbacks, one while paused | Equal. The topic had each of 2,585 records once. |
| An upstream removed and deployed anew while a node was down, and later restored alone | The copy followed. The returning node served no old row, old cursors were refused, and the output's feed waited and said why. |
| `import --no-changes` into a published table, and `table delete` of a copy | Refused. |
| A backup of 0.6.0 restored as a named job, and a cluster's `main` restored into `dev` | Both ended with the backup's count of rows. The rows were not compared. |

`./run-tests long` passed at `46f241bb`, in its only run.

The drain and the erasure that were meant to be under way at the upgrade had both ended before the kill, so those two cases show little.

## Not checked

S3, Avro and Protobuf, several brokers, an upgrade under systemd or Kubernetes, large tables, heavy load, and the original scripts' `--control` runs.
