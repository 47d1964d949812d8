# limits-one-fence-leads-to-next

Found by a model testing 0.9.0, whose code the line numbers name. Its script is `bugs/limits-one-fence-leads-to-next` at `968269d1a`.

Kind: a healthy node is fenced for 60 s just when the cluster needs it, so one death becomes two or three. Nothing is lost. This is K98, and probably K110, with a cause.

Promise (docs/runbook.md): "a node is fenced only if it is far worse than the others", and `it is short of processor time` points to "other programs, and CPU quotas". The brief's second failure at scale: after one death, "the backlog grows".

Trigger: five nodes, each alone on a core, carry 80% or more of their capacity, and one is killed. The script uses `standbys = false` and no optimising compiler. It is a race, and the script tries up to four deaths, so an exit with 0 proves little.

Seen after 4 of 10 such deaths, 2 to 4 s later. It did not show after 3 deaths at 60%, nor after 2 with standbys and the default JVM (5 and 11 nodes). Over the next 20 to 30 s, 13 to 66% of the load committed, and all reads were stale. In one run a second untouched node followed 18 s later. In another, three were fenced in turn, two owned all partitions, and two minutes after the death half the load committed.

With no death, an overload of cold nodes once fenced two of five for the same reason. Three rounds of `--overload` did not repeat that.

Cause (measured in two runs, which also ruled out other programs on the core): the fenced node's `worker` thread waited for the core 82 and 86% of the time, behind that same node's `relief` and protocol threads. The node had 97 and 100% of its core. The other nodes that were as busy had no waiting worker.

A recovery puts the relief crew, of normal priority, on duty (node/threads/WorkerPool.java:142, :172-177). A worker of idle priority that has already been woken then gets almost no time, and `CoreWaits` (node/threads/CoreWaits.java:68) reports its wait as time that was withheld from the node.

`Starvation.starved` (core/controller/health/Starvation.java:55-57) excuses a node that waits behind its own work only if it uses 1.2 times the median's processor time. On full machines all use 100%, so nobody is excused. The fence starts the next recovery, and so the next race.

Two later runs, with seven deaths, did not show it.

**Fix:** a heartbeat now says how many cores its node has. Other programs can have taken only the time that the node has not used itself, so `Starvation` counts no more of a wait than that. This begins at `upgrade finalize`.
We first meant to cut the figure in `CoreWaits`. But `StuckWorkers` needs the whole wait, or it would call that same worker stuck. Beside this cause, [a budget](../one-fault-one-fence.md) keeps any failover from fencing another node for slowness.

**Tests:** `SickMachinesTest.norIsOneThatUsesAllItsCoresAsTheOthersDo` and `OneFaultOneFenceTest` fail without the fix.
