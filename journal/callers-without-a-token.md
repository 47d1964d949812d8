# One gate for all reads, and HTTP callers without a token

## The problem

Each command assembled its own guarantees. A cut-off node let a pool's read pass, marked stale, so each Redis command had to guard itself. Two did, and three did not.
Each command also waited for its epoch's [reveal](revealing-epochs.md) by itself. An HTTP caller without a token had neither guard, and on a healthy cluster its epoch fell 210 times in 241 commits.

## The rule, and where it lives

| rule | its one home |
| --- | --- |
| A login ends with its account, secret or rights. | `Accounts.authenticate`, which has no form without a connection any more |
| A node without a read lease gives no row to a reader without a token. | `WitnessGate` |
| Such a reader gets an epoch only once that is revealed. | `CallsInJob.shown`, which rows, histories, queries, watches and outputs all leave through |
| An HTTP request without a token is such a reader. | `Exchange.newSession` |

This deleted the Redis port's second read after a stale one, its four waits for a reveal, its list of libraries, and the rule that a pool's session does not follow a table to another job.

## The options for HTTP

None but the last was built, so the reasons are arguments and not measurements.

| option | so |
| --- | --- |
| The connection remembers its newest epoch | It passes the script, and fails for `curl` in a loop, or for a pool of connections. |
| The node remembers each account's newest epoch | It fails behind a load balancer. |
| Read the newest epoch, and hold the answer until that has spread | Every read stalls after each commit. Redis reads had a p99 of 56 ms that way. |
| As the next, but a cut-off node answers, marked stale | The epoch still goes back, and the answer can lack the caller's own update. P4 holds for stale reads too. |
| **Serve them as a Redis pool** | Chosen. It needs no new message, and the simulator's `Pool` already checks it. |

## What the choice brought with it

- A pooled read gets the epoch before the newest until the reveal. So a script that posts and then reads could have missed its events, whenever somebody else was reading. A post without a token is now answered only at the reveal, and so is a conditional update.
- A page of an output tells of its epoch, so it waits for the reveal too.
- A watch was woken when an epoch had spread, which is before its reveal. A pooled watch then read the epoch before, and found the change one epoch late. `EpochTicks` now waits for the moment.
- Pipelined reads run side by side. One that comes back with an earlier epoch than the one before it runs again, as on the Redis port.

## The cost

- Without a quorum, a caller without a token gets 503 after five seconds, where it got stale rows. The 503 carries a token, and with that the rows come.
- While a lost node's lease runs, new epochs and the answers to posts are held for 200 ms, or 700 ms if two nodes are lost.
- Events that a Java client or Kafka has sent show to such callers up to a quarter of an interval later.
- A read-only account's reads now need a witness, which is 20 small messages a second for each node.

## The test that finds the next one

`EveryCommandTest` takes its list from `COMMAND LIST`, and the port runs no command that is not listed. `EveryRouteTest` takes its list from the sealed type `Route`. Each fails until a new command has a sample,
and runs every sample at a cut-off node and across three kinds of revocation. Their node is a fake, which copies the rule of `WitnessGate`. `WitnessTest` holds the real gate to that rule, for each kind of `Request` on the client port that can be made for a pool.
