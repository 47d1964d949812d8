# Freeing a table's rows

## The problem

At the memory limit no command freed a row. A trial user had to write a program, which took 15 s for 789,000 rows.

## Options

Only the first was built. The others fell on reasoning.

| design | for | against |
| --- | --- | --- |
| **The owners find the keys, and the client sends a conditional delete for each** | Standbys, replay, timers, `changes()`, rights and the limits on fan-out all handle a delete already, and deletes are taken at the limit. | Each row costs a logged update and a request id. A million rows took 20 s on busy cores. |
| One logged update that deletes a range of a partition | A thousandth of the log | An update would no longer name one row, which sessions, the check of sums and the budget of changes all assume. |
| `drop` frees a table's pages when the catalog changes | It takes no time. | A replay from before the drop needs the rows, idle partitions' checkpoints would bring them back at each load, and an erasure would miss them there. |

A condition had to gain thresholds. Testing for the value that the search saw would never delete a row whose counter changes in each epoch.
The search pins no epoch, since a pin would keep every deleted row in memory until the end.

`drop` deletes first and takes the name last, so an interrupted drop is run again under the same name. A second pass takes the rows that were written in between.
It refuses a table that the job declares: the job would fill it again at once, and a slip of the name would cost live state.

## What I got wrong

I took it that deleted rows free their memory. On an idle cluster, a table of a million rows and 106 MB had 158 MB when it was empty.
A tombstone stays until a checkpoint covers it, which could take ten minutes, and only epochs sweep. My test had passed because its rows were thirty times as large as their tombstones.
A partition now writes a base once it has lost a quarter of its rows, or a 32nd if memory is short, and its node then asks for epochs until the sweep is over.
