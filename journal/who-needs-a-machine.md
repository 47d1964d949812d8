# Who decides that a machine is needed

## The problem

Each named job is a cluster of its own, with its own members, copies and voters. An operator acts on machines. In release 0.9.0, five places each decided whether a machine may go, and each knew a different part.

| place | it knew | what went wrong |
| --- | --- | --- |
| the controller's retirement | its own job's copies | [a job's last copies](bugs/members-retire-ends-live-node-that-job-needs.md) and [votes](bugs/members-retire-ends-live-voters.md) were barred |
| the check of `retire` in the client | the jobs that the account may read | a needed node was retired |
| `drained` | the jobs that had the node as a member | [a drain never ended](bugs/members-drain-of-sick-node-never-ends.md), and [a later job used the node](bugs/operator-drained-nodes-take-new-jobs-rows.md) |
| `down` and `healthy` | `main` | [a node with copies looked written off](bugs/members-down-node-still-holds-jobs-copies.md) |
| the end of a handover | `main`'s copies | [nodes exited with 0 and no handover](bugs/members-sigterm-of-many-skips-handover.md) |

## The options

Only the third was built. The others were rejected on paper, so they have no numbers.

1. **Each node reports its jobs' needs in its heartbeat.** The controller of `main` would then know everything. But the two worst cases are a node whose process for `main` is out, and a node whose process for a job is out. Neither can report. It also needs a new field, which would do nothing until an upgrade is finalized.
2. **A barred node stays until its jobs have barred their processes too.** This is local, and needs no polling. But it mends only the retirement. The lingering node no longer hears of removed jobs, and `status` would call it retired.
3. **One function of all jobs' statuses.** Each job's controller already says who its members and voters are, and who holds copies. `NodeNeeds` merges those answers. The status shows the result, and a node asks for it through `JobsNeeds` under the nodes' own account. No format changes.

## The rule

- A job needs a member that is not drained there.
- It needs a node that has dropped out of it until it has all its copies again and has replaced that node's vote. This is the same test by which a lost machine stops counting.
- A job that cannot say may need every node that runs. It does not hold up the retirement of a node that `main` has lost, because that retirement may be what the job waits for.

The protocol does no I/O, so it sees this through `OtherJobs`, whose answer is "may be needed" until a status from the last second says otherwise. A node polls only while a retirement waits, or while it stops and its jobs' processes have not all handed over.

## Wrong guesses

- The first plan showed `draining` for good in the status of a single job, since that job cannot speak for the others. But tests and operators watch a drain job by job. So such a status now asks the other jobs, and only if it has a drained node. At a node's port it waits 1 s for them, so that a job that is down cannot empty a scrape.
- It seemed that the check in the client could go. But a node of 0.9.0 does not check the named jobs, and it may take the request during an upgrade.
- Refusing `retire` whenever a job needs the node looked safest. Without a controller of `main` that would block the only way out of a stop. There the retirement is taken, and the controller holds it back later.
