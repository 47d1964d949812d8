# A lead that lapses

**The problem.** Raft's threads hold the lead, on a port of their own. The controller does the work, on the protocol thread and the base port. Each reason to hand over was a check that the controller ran on itself. So a controller that hung, or heard nobody, kept the lead while its voter's heartbeats kept off any election. Two scripts showed a stop of all writes for as long as they waited, 65 to 125 s: [a frozen disk under the log](bugs/core-frozen-controller-keeps-lead.md), and [a blocked base port](bugs/core-deaf-controller-keeps-lead.md).

**The rule.** The lead lasts only while the controller shows that it hears most nodes. `Hearing` renews a `LeadDeadline` when a heartbeat arrives. The voter's watcher thread hands over when that deadline passes. The controller has no part in giving up, so it makes no difference why it has stopped.

| option | result |
| --- | --- |
| Move the one log line behind the handover. | Not built. Eight other lines block in the same way, and so does any other hang. |
| Let the controller resign when it hears too few. | Not built. It mends the deaf case and not the hung one. |
| Let followers stand for election when their node has no lease. | Not built. One node with a dead link could then depose a good leader, so it needs a vote of its own. |
| Count every request to join as hearing. | Built, and wrong. In the simulator, a controller whose links were all held up still got those requests, which travel apart from the links. It kept the lead for good. A member asks to join because it gets no lease, so its request now counts for nothing. |
| **A deadline that heartbeats and newcomers renew.** | The other nodes served again after 7 s and 8 s in the two scripts. Those figures include three rounds of probes, and the control with a dead machine takes 7 s. |

**Against needless elections.**

- The window is 4 s, which is `stall-after` and a third. Leases end after a second, so a controller that has heard no majority for 4 s has already stopped the cluster for 3 s.
- Most voters or most members will do. Three sick voters in a large cluster then move no lead.
- The watcher counts at most 500 ms for each of its own looks. A pause of the whole process uses up nothing.
- A newcomer's request counts for 12 s, since a process that has just started is slow to send its first heartbeat.
- A new lead has 10 s for its first renewal. Each voter doubles that time after a lead that had none, up to 160 s. If the fault is with most nodes and not with the leader, some lead so lasts the 36 s after which silent nodes are removed.

**A node that cannot reach the controller.** The controller used to hand over for such a node only during a recovery. Dropping that condition alone would send the lead round for ever, if a node reached no voter at all. So outside a recovery, the lead goes only to a voter that hears the node.

**Output.** A node's standard output and standard error now go through a queue of 4 MiB each. A synchronous write with a short timeout would have needed no flush at exit, but a slow reader would still cost the protocol thread that timeout for each line. So each deliberate exit waits up to 2 s for the queue instead. A crash of the JVM or a SIGKILL can lose the lines of its last moment.

**Not solved.** A controller that loses only some packets hears enough to keep the lead.
