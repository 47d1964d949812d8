# Committing before a lost node's read lease ends

## The problem

A node that has left a replica set may be alive, and answer reads for 700 ms. No term was activated before that, so no epoch committed.
With [senders awaited by name](senders-by-name.md), this wait was most of what was left: 0.65 to 5.5% of reads were stale under a kill every 10 s, for a target of 0.5%.

| option | so |
| --- | --- |
| Take a refused connection for proof of death | A firewall refuses connections too; see [the bug](bugs/history-expelled-owner-unmarked-read.md). |
| A read lease of 300 to 500 ms | Any pause of the controller of a few hundred milliseconds would refuse all Redis reads. Not built. |
| Commit without recording the activation | The next owner could take another tail than the one that the committed lineage holds. |
| Do not log the moved partitions' updates until the lease ends | An update that waits 700 ms misses an epoch that reads call fresh. |
| **Activate and commit, and hold back what the leaver could contradict** | Chosen. |

## One rule

A version of the state has **spread** once every node, removed or not, has confirmed it or has lost the read lease that it held then (`ReadLeases`). Leases carry that version. It replaces three waits: for leavers, for deploys, and for a settled layout.

| what a leaver could contradict | waits in |
| --- | --- |
| acknowledgements and verdicts of a partition that has lost a replica | `Acknowledgements` |
| a new epoch, for readers without a token. Any one node can now say that it is everywhere, so a gateway need not ask each owner. | `EpochWaits` |
| the answer to a deploy | `AdminService` |

A new controller assumes a full lease for every member, and for whoever was removed before. A member that has heard of the last removal's spread ends the second assumption, or each planned handover would stall Redis readers.
A drained or fenced node with no places marks all its reads stale, and is not waited for.

All of this rests on a deposed controller's granting nothing. Leases are dated from the last moment at which a majority of the voters had no later term (`LeadConfirmations`), and `UnawareControllerTest` has the case in which that controller hears nothing of its successor.

## A wrong guess

We thought that Redis readers could go on at the last epoch that has spread. They cannot: the news of the spread reaches nodes at different times too. So an early commit stalls them until the lease ends, where a late one would have refused them only from 950 ms after the tick.
By arithmetic that is 380 ms for each kill in place of 110. The commit therefore still waits for the lease, but only until a quarter of an interval before reads would turn stale, and only if that epoch will make them fresh.
Redis readers gain nothing from this change. Their floor is the rest of the read lease.

## What it gained

In the simulator, among 15 nodes with epochs of about 100 ms. The later run also had [the catch-up](coming-back.md).

| `simulate weather 15` | stale reads | longest time without an epoch, ms |
| --- | --- | --- |
| kills | 0.56%, then 0 | 1,129, then 808 |
| the controller is killed | 1.1%, then 0 | 1,387, then 723 |

## Checks

`R16Spread` fails a run in which a node gives an epoch older than one that has spread. The fault "rejecting firewall" has a node removed at once while it hears nothing.
The mutants are `acknowledge-under-a-leavers-lease`, `spread-past-a-removed-node`, `inherit-no-leases` and `show-an-epoch-before-it-has-spread`.
