# The timetables on one machine

**Problem:** timetables A to D needed eight virtual machines, so they seldom ran, and never on the last fixes.

**Choice:** `faults/timetable` builds the machines from network namespaces and loop devices, and runs `faults/inject` and `faults/record` in them unchanged. It does by itself only what a machine cannot do to itself.
The whole run is in PID, mount and network namespaces of its own, so nothing outlasts it.

| option | why not |
| --- | --- |
| Let `faults/inject` step the clock | Namespaces share the calendar, so it would step the host's. libfaketime gives it to the node alone. |
| Slow a disk through cgroups | Their two versions differ, and a group outlasts a killed run. Freezing the file system 20 times a second needs neither. |
| Kill the nodes and leave their links up | Peers would get resets, which a machine without power never sends. |

**Runs,** all on a machine that other work kept at two to five times its cores:

| timetable | commit | longest time without a commit | result |
| --- | --- | --- | --- |
| A | f3095a8c | 30 s | It passed the checks of that commit. The later check `fresh again` fails its record, with [114 s of stale reads](bugs/core-closed-producer-stale-reads.md). |
| B | 9f658cd1 | 35 s | passed |
| A | cf923f90 | 31 s | **Failed** `books` and `expiry`. The check took a backup's expired, unreported rows for live ones. It [was mended](review-of-changed-tests.md), and finds nothing in that run's data. |
| D | aeac93b4 | 46 s, after a power cut of all | passed |
| A | 5a0222aa | 37 s | passed |
| C | 5a0222aa | 79 s | **Failed** `bench`, which gives up after 120 s without a commit of its events. The memory drill, which stops all events on purpose, began 10 s before the pause of three voters, and took 55 s more after it to delete its rows one by one. Every other check that had something to judge held. It has not been run again. |
| C | cf9eae00 | 78 s | passed |
| A | 653e29c9 | 21 s | passed |
| B | 0a0bcaca | from the third minute on | **Failed.** The cluster waited for `accept-replay`, as it should, and [the check never gave it](bugs/outside-late-replay-not-accepted.md). |

**Runs of 0.8.0,** each on the cores that it asks for, with nothing else on them. Other work shared the disk.

| timetable | commit | result |
| --- | --- | --- |
| A | de9224c7 | passed |
| C | de9224c7 | **Failed** `fresh again`. Reads were marked stale for 32 s, where 30 are allowed, while the load generator's backlog of 85 s drained. |
| B | 78878974 | passed |
| C | 78878974 | passed. The backlog of 77 s drained within seconds. Nothing was changed for the earlier failure, so its slow drain stays [a lead](open-leads.md). |
| D | 78878974 | passed, in 11 minutes and 55 GB of disk. The longest time without a commit was 31 s. |

**Runs of 0.9.0,** each once, on the cores that it asks for. Builds and tests filled the other cores, and shared the disk.

| timetable | commit | longest time without a commit | result |
| --- | --- | --- | --- |
| A | 47704543 | 45 s | passed |
| B | 47704543 | 72 s | passed |
| C | 47704543 | 78 s | passed |
