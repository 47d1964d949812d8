# Deploys and imports that lost data in silence

Models found three bugs on 0.6.0, beside five known issues. All had one shape: a command did something that cannot be undone, and said nothing.

- A deploy dropped a table's writers, and the table counted 100 of 200 acknowledged events.
- A deploy renamed a stage in event time, and 100 acknowledged events were never folded.
- An import bypassed `changes()`, and a derived count was 10 for 13 rows.

## What a deploy may drop

A job's **duties** are its tables' writers, its timers, its watches and its stages in event time. The catalog lists them, and a deploy must name each one that it drops.

| how to know the running job's duties | result |
| --- | --- |
| Read them from the stage order that the catalog already has | Rejected on paper. It does not tell a look-up from a fold, so deploying the same jar again would be refused. |
| Define the running job again at each deploy | Rejected. A deploy is the cure for a job that hangs in `define`. It is still done once, for a job that an earlier release deployed. |
| Record them at the deploy | Chosen. |

A stage needs naming only if records wait for it. Owners report that with each epoch, and the controller asks at the last moment, when no further epoch can commit. A new controller assumes that records wait.

A timer's own stage does not count as a writer, or a table with a timer could lose its only real writer unnoticed.
The first version refused a `--drop` of something that the running job lacks, as `--drop-param` does. The simulator's operator showed why that is wrong: after an unknown outcome it cannot know which job runs, and neither can a person.
A misspelt name is caught anyway, since the real drop is then unnamed.

A rollback of a job that never ran is refused like any other. Dates that outlive such a job were not built: the operator has now accepted the loss by name.

## Imports

An import's change has the cause `UPDATE`. A new constant would have changed the fields of every change, so released jobs would no longer fit their catalogs, and an exhaustive `switch` in a released jar would throw.
Released lineage needed no rule of its own. A replay sends nothing downstream, and the derived records are in their own partitions' lineage.

`--no-changes` sends rows in the form that a restore uses, with a deadline that means "a whole lifetime". A second import source for each table would have been missing from every existing catalog until its next deploy.

A backup's lines now have their `fields`, and `import` refuses a packed record without them. 0.6.0 only warned, to spare the usual case in which the layouts agree. Restoring the backup and exporting gives such a line its fields.

## One class loader for each version

[The first attempt](bugs/core-static-fields.md) was undone for two jobs, and each now has its own answer.

**A native library** belongs to one loader, so each loader gets a copy of the file. `System.loadLibrary` asks the loader. `System.load` does not, so the loader puts one call in front of it. That is a rewrite and no analysis: nothing is guessed.
A copy cannot find a library that is named relative to the original, so the original is opened first.

**A large constant** exists once for each version, and lineage can name any number of versions. Replaced versions are therefore held softly, and are loaded again when a replay needs them.
A loader for each jar and set of parameters was rejected on paper: it bounds nothing, and a `define` that adds to a static field would still see its earlier runs.

The trial was a jar built against 0.6.0 with a 200 MB constant and two JNI libraries, on five nodes with 700 MB of heap and four cores between them. It was deployed five times on 0.6.0, upgraded, deployed four times more with a rollback among them, and restarted.

| version | result |
| --- | --- |
| Soft references, first loads one at a time, and a lock for reloads | Out of heap in the restart. |
| Loads also wait for replays to end | Still out of heap. So the guess that replays held the third copy was wrong, or not the whole cause. |
| The search for buffers to shrink leaves replaced versions alone | Every row right, in one run. The collector's log had shown a full collection that freed nothing: that search read a weak reference to each version during the marking, which kept them all alive. |

In that trial the restarts took 28 and 33 s, and deploys 4.5 to 13.5 s, where 0.6.0 took about 2 s. Nodes also pushed back on input at times, since two copies were 60% of the heap.
The other cost is that a job's code starts cold after every deploy, also of a parameter. That has not been measured under load.

## What an upgrade left undated

Releases up to 0.5.0 recorded neither which fields are timers nor when a watch began.

A backup needs the first to mark expired rows, so it is refused until one deploy has named the timers. Refusing only on meeting a row past its deadline was rejected, since the same command would then fail at random.

The second decides whether an expired row that a load brings back is reported.

| option | result |
| --- | --- |
| Date the watch at the upgrade | Drops true expiries that were pending. |
| Run, and hold back only the doubtful rows | A write over such a row must still report it or not. |
| Make doubtful expiries dead letters | The old job has no source for those letters, and derived rows are wrong until they are sent again. |
| Open no epoch until a deploy gives the date | Chosen. It is exact, and a job that cannot be loaded already waits in this way. |

That stops input, so it is asked for only where the control state cannot rule the rows out. They are ruled out if the versions that it still holds show the watch from the table's start, or if every base checkpoint is newer than the watch.
The verdict is recorded before the first epoch. Worked out afresh by each controller, it would change as checkpoints are written and old versions go.

The first fixture for this proved nothing: 0.6.0 reported no old row from it either, since later lineage made the replay sweep them. With sessions that outlast that lineage, 0.6.0 reports all ten.
