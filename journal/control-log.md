# The control log: Ratis, with seats that are never resumed

## The problem

Raft assumes that a voter's disk tells the truth. Ours may come back empty, old or damaged, and Ratis accepts all three
without complaint. An old copy cannot be recognised locally at all. The cluster must also return by itself after a power cut
that leaves two disks like that.

## Decision 1: every process is a new member

Resuming under a stored id is the fast way, but it is safe only with a high-water mark kept by the peers, and after a power
cut no peer is running to ask. So a seat's id lives in memory only, and a stored log is evidence for a regroup, never a
voter's state. The price is that every restart of three or more voters goes through the regroup. That is also a gain: it is
the only path, so it runs all the time.

A regroup needs agreement without a quorum. It gets that from unanimity: each reporting process offers one random id, and
a plan needs all of those very ids. Options that were weighed on paper, not built:

| Option | Why not |
| --- | --- |
| Regroup from a majority of reports | Two old disks and one lagging voter are a majority. The simulation shows the loss (below). |
| Copy the state with the promise | A node with a full disk would make the others pile up 50 MB per failed attempt. The promise is now a few hundred bytes. |
| Fill retired seats at the founding | The regroup would have to choose strangers without a controller. A dead seat stays, and the leader replaces it as usual. |
| Retire by name for ever | A later machine of that name would not be waited for. Retirement is stored per seat. |

## Decision 2: our own transport under Ratis

Ratis's servers do not check the addressee, and the design notes measured slower failover with gRPC than with Netty. The
transport interface is four calls, and the regroup needs a port with TLS anyway. One blocking port now carries both.

Reading Ratis's source for this found more to guard against; `docs/contributing/control-log.md` lists it all. One is a safety fault in
`LogAppenderDefault`: a follower answers a heartbeat with the end of its own log, and the leader takes that as replicated.
It happens in an ordinary test. After a partition healed, the leader of term 3 sent a heartbeat that checked index 3, and both
followers from the minority answered with next index 5, which covered an uncommitted entry of term 2. The transport now cuts
such a reply down. We saw the reply, and did not go on to stage a lost commit.

## Figures

Five JVMs that run the control log alone, without TLS, on loopback and a virtual disk. Records are 10 KB, ten a second, and
the state is 0.2 MB. Times run from the signal, or from launching the JVMs, to the next commit. "Quiet" is eight cores of
their own, at commit `aca444d`. "Busy" is a later version on 16 shared cores, at a load average near 80.

| Median (range) | Runs | Quiet | Busy |
| --- | --- | --- | --- |
| Commit, p50 and p99 | 200 | 6.4 and 10.8 ms | 13.6 and 42 ms |
| Leader killed | 12 | 0.68 s (0.53 to 0.83) | 0.87 s (0.61 to 1.14) |
| Leader frozen | 8 | 0.65 s (0.54 to 0.97) | 0.70 s (0.53 to 0.83) |
| Leader without a majority steps down | 4 | 0.80 s | 0.80 s |
| A restarted voter is seated | 12 | 1.7 s (1.5 to 1.8) | 4.0 s (3.3 to 5.1) |
| Three restarted | 5 | 3.1 s (3.0 to 3.2) | 4.7 s (3.4 to 4.8) |
| All five restarted | 5 | 2.7 s (2.6 to 2.9) | 6.0 s (5.6 to 6.5) |

Three take longer than five when quiet, because Ratis needs up to a second to close a running server.

On shared cores only:

- With 50 MB of state, five restarted in 3.6 s (3.1 to 4.4), and three in 4.9 s (4.6 to 5.2).
- Five JVMs on two cores formed a group in 7.4 s, and committed ten records of 16 MB in 0.7 s each (at worst 0.9), under one leader.
- Idle, after 200 s of warm-up: 1.5% of a core on the leader, 1.0% on a follower and 0.2% on another node. In the first
  minute the same were 3.6%, 2.1% and 0.2%, up to a third of it compilation. Followers took 2.5 to 2.9% in that minute until heartbeats
  moved from virtual threads to a platform thread, and the seat loop stopped polling five times a second.
- Whole idle nodes with TLS and 256 partitions, one or two runs each, to the next epoch: 1.2 s after the controller was killed,
  1.8 s after it was frozen, and 1.0 s after it was killed with one more node. Restarts through `cluster start` took 9 to
  17 s, of which the regroup was 2.6 s in the run that we traced.

## The simulation

It runs the real seat protocol over a model of Raft, with 5 to 8 machines. 20,000 seeds pass, with 3.8 million commits. To
see whether it can fail, we broke the protocol on purpose and ran 1,000 seeds each:

| Fault put in | Seeds failed | Of those, by a lost record |
| --- | --- | --- |
| Do not wait for two of the five | 325 | 19 |
| Go on without three that vouch | 19 | 19 |
| Take a report from a running voter | 269 | 3 |
| The longest log wins, whatever its term | 75 | 75 |
| Start although a witness refused | 4 | 0 |
| Delete the old log at the promise | 518 | 1 |
| Keep the id after leaving | 202 | 2 |
| Ignore promises; ignore the old side of a change; found a cluster despite traces of one | 0 each | 0 |

The last three have scenario tests in `RegroupRulesTest` instead.

Our first simulation passed 3,000 seeds at once and proved little: its group was nearly always down, with 40 commits a run,
and it missed the wrong choice of log entirely. It now commits on exactly three disks and then harms the best two.

Two seeds failed along the way, and both times we corrected the simulation's count of lost machines, not the protocol. In
one, a mistaken retirement arrived late and made a third loss, which the group rightly refused. In the other, all four
voters that had ever started were wiped and the fifth held only a promise, so the seeds founded a new cluster. That limit is
in the manual.

Not tested: a real power cut, and a leader whose disk hangs without failing (it should resign after 4 s).
