# Pools across nodes, and whose key a key is

## A pool missed its own updates

A Redis session lived in one node's gateway. Behind a load balancer a pool has connections to several nodes, and a stock client passes no token.
With one connection to each of five nodes, 16 of 20 reads missed the update just before them.

| option | why not, or why |
| --- | --- |
| Tell every gateway of every update | A message to each node for each update, before the answer. Not built. |
| Sync before each read | Every read waits for an epoch. Not built. |
| An exact concurrent map of pending rows at the owner | An allocation and a removal for each update, on the protocol thread. Not built. |
| Send each read through the protocol thread | Reads would share its queue. Not built. |
| **A filter of stamps, and an exact look only on a hit** | An update costs one hash and two stores. A read costs one more hash and a load or two. A false hit costs a hop to the protocol thread, never an epoch. |

The filter's slots hold stamps, so a commit empties it without any work. The account is part of the hash, so a row that another account keeps
updating is not slowed. The client name is not, since the log does not hold it. A new owner serves reads before it has the log's tail, so until then these
reads wait. After the change, no read of the same test returned an older value.

The cost: an account that may update no longer reads hot rows from borrowed copies, since a borrower knows nothing of pending updates.

## A pool's epochs went backward

My first guess was that this half of P4 held well enough, since all nodes hear of a commit at once. It did not. One caller that read random rows through five nodes
went back an epoch 4 times in 51 epochs (20,654 reads).

Some read has to wait, as with any register that has several copies. Owners could hold reads from *prepared* until the commit, but that is as long as the slowest
owner's batch. Serving the previous epoch until the new one is everywhere only moves the race to the gateways. So a gateway holds the first replies of a new epoch until every
owner says that it has it (`EpochSpread`). It asks about the next epoch ahead of time, so the answers arrive with the first reads, and the wait is the true skew between nodes.
The same test then went back 0 times in 121 epochs (59,744 reads).

The `redis-reads` scenario (100,000 reads/s beside 20,000 events/s, no updates, eight cores of a busy machine, one run of 20 s each) shows no cost above its noise. With both this wait and the filter,
p50 was 5.3 ms, p99 12.9 ms, and the gateways took 1.95 cores. With neither, they were 5.7 ms, 15.9 ms and 2.02 cores. The two were not measured apart.

The price is paid in a fault: an owner that falls silent between preparing an epoch and hearing of its commit holds up all Redis reads once, for two intervals.
Passing over an owner as soon as it seems slow would let it wake and serve the older epoch unmarked.

An owner gets two intervals, after which its reads are marked stale. Waiting until it is expelled would close the last gap, for callers that take stale reads, but would stop all
reads for as long as a quorum is lost.

## Keys

- The owner mixes the account into a caller's key, so released clients need no change. It also looks for the key as it was sent, which is how earlier releases logged it.
  Nothing new is logged in that form, so the second look finds only retries that cross the upgrade. Those entries name no account, so for their last 1,400 epochs two accounts can still collide.
- I first mixed the account into the id's high half. The simulator follows a write to the disks by that half, and every seed failed.
- A made-up key could have been an ordinary client-made id, which already carries its birth. That lives for 120 epochs, too short for a person who runs a command again. It is a third kind, with a fixed life
  of 1,400 epochs. If that were a setting, raising it would make a forgotten key look young, and apply it twice.
- The ledger's pages spanned 40 epochs, and a look-up for a caller's key visits every page: 35 by default, and 4,320 with a lifetime of a day. A page now spans a third of its ids' life, and long-lived keys
  have their own pages. So a look-up visits four or five of each kind, unless pages fill first, and one key no longer keeps a page of short-lived ids in memory.
