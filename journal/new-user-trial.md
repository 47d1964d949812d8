# A new user's trial

A model that had not read the source tried commit `8a3bd74` with only the README and docs/: from a fresh clone with Java 17 as the default,
and from the release archive, unpacked elsewhere and run as `nobody`. The machine was overloaded throughout, so the trial says nothing of speed.

## What got in the way

| step | what happened | now |
| --- | --- | --- |
| `zcat day-*.csv.gz \| ingest -`, as documented | The second file's header failed as a number. With only text fields, as in Trending, **it was applied as an event, in silence.** | A repeat of the header is left out with a remark. The same names in another order stop the input. |
| `close-streams producer-2027-01`, as documented, in January 2027 | The Java client's example then failed, as would every new producer until February. It cannot be undone. | A prefix that covers today's made-up names is refused. |
| adding a node whose host the certificate lacks | It joined, since nodes check no host names, and took a sixth of the partitions. Status was healthy. Java clients failed on those rows with `General OpenSslEngine problem`. | The node does not start, and names `secrets certify`. Clients give a handshake's first cause. |
| kafka.md's first command, before the topic existed | It hung without a word. After three minutes it would have stopped the new cluster, as it would behind a long backlog. | It returns 10 s after all partitions are served, and says why reads are stale. |
| writing a job with only the archive | Impossible: no poms, and no test kit. Nothing said how to get the Java client. | The archive has a Maven repository in `maven/`. |
| building the archive | The documented command ran all tests first. | deploying.md gives the short one, and the commands to unpack it. |
| an uncaught `RefusedException` | It had no stack trace, and Java 17's source launcher crashed on that, hiding the message. | A blocking call throws with its caller's stack. |
| `--timeout 2s` | Refused, though every setting demands a unit. | Both forms work. |
| `status` while a job hung | `NOT SERVING`, though stale reads were. | `NOT FULLY SERVING`, as on the dashboard. |
| the runbook's "kill all nodes" | Under the unit, systemd would start them again. | It says to stop them. |
| a job's first test | Three warnings from SLF4J. | Trending's pom has a logger. |

Options that lost:

- *A repeated header as a bad line.* That is safe, but the documented command would still fail, and `--skip-bad-lines` would also skip real errors.
  A file with one column is left as it was, since its header may be a value.
- *A warning about the certificate.* Nobody reads the log of a node that has joined, and the harm falls on other programs.
- *`cluster start` prints what it waits for, and goes on waiting.* A backlog of an hour would still fail the start.

## Left as it is

- Keys that differ in case, spaces or Unicode form are different keys. data.md now says so.
- `status` exits with 0 when the cluster is unwell. The runbook has a `jq` line for scripts.
- Every normal start logs one warning that the node waits for the control group.
- SIGTERM to all nodes at once takes the full `handover-limit`, and ownership is uneven for a while after the next start.
- A 503 from `/readyz` counts among the gateway's errors.
- The first read after a cold start was marked stale once.

## File input

103 variants of one CSV and one JSON Lines file, as spreadsheets and editors save them, went through `ingest`, and the rows were read back.

| outcome | CSV | JSON Lines |
| --- | --- | --- |
| the same rows | 30 | 13 |
| refused whole, with the cause | 16 | 14 |
| other rows, because the variant changed a key or a value, or emptied the file | 22 | 8 |

None of them had a repeated header. That came only from running the manual's own command.

## The systemd unit

No systemd was running, so **the unit itself has never been started**, and its sandbox, `StateDirectory` and restarts are untried.
`systemd-analyze verify` (252) passes, with `ExecStart` pointed at the unpacked archive. That command ran on six addresses of a network namespace with TLS, from
deploy/node.conf, as `nobody`, with no capabilities, no new privileges and an empty environment. Each node bound its own address, not `0.0.0.0`.

| stop | result |
| --- | --- |
| SIGTERM to one node, with updates going on | Handed over and exited with 0 in 1.7 s. All 200 updates succeeded. |
| SIGTERM to all five | All ended within 31 s, against the unit's 45. All rows were there after a start on the next wire version. |

## Two cores

`.ci/run` under `taskset`, with temporary files in memory, and other work on the same two cores:

| commit | result |
| --- | --- |
| `8a3bd74` | Passed in 25 minutes, 14 of them in `cli`. |
| `9c66457` | `LayeringTest` failed, since the new `Loans` used `CompletableFuture` in `core`. All else passed. |
| `f477191`, with `Loans` mended | Passed in 21 minutes. |

## Commands not run

The benchmarks and scenarios, the fleet, `bench --share` beyond its test, `faults/survey`, and the steps of deploying.md that change the machine.
The simulator's, the seat protocol's and the fault runner's commands ran with fewer seeds or seconds than the manual gives.
