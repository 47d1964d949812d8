# After a start of all, batch time can be behind or ahead

Found by a model testing the operator's tools, as operator-timers-late-after-stop and operator-wrong-clock-stays-in-batch-time. **Open.**

**Shows:** after a stop of 30 s under a lifetime of 30 minutes, timers fire 30 s late. After a start with clocks a month ahead, under a job with neither timers nor lifetimes, batch time stays ahead, and a timer that a later deploy adds fires at once.

**Cause:** at a start of all, clocks that are ahead by some time look the same as a stop of that length. Batch time must either believe them, which gives the second, or not, which gives the first.

**Done:** only the manual, which now has both.

| option | why not |
| --- | --- |
| Never jump over a week without `accept-clock` | It catches gross errors only, and after a real stop of eight days folds would get a time that is eight days old. That is the likelier case. |
| A note in `status` while batch time is ahead | Tried, and taken back. No command ends it, so the simulator's demand for a clean status after the faults failed in 1 of 200 seeds. |
| Let `accept-clock` set batch time back | Folds, deadlines and the offsets of resent dead letters rely on its never going back. |
| Measure the stop by the machine's monotonic clock, stored with its boot id | It would end the lag unless every machine rebooted. Not built. |

**Test:** the two in `BatchClockTest` whose names start with `expectedToFail`.
