# After a start of all, batch time was behind or ahead

Found by a model testing the operator's tools, as operator-timers-late-after-stop and operator-wrong-clock-stays-in-batch-time.

**Showed:** after a stop of 30 s under a lifetime of 30 minutes, timers fired 30 s late. After a start with clocks a month ahead, under a job with neither timers nor lifetimes, batch time stayed ahead, and a timer that a later deploy added fired at once.

**Cause:** at a start of all, clocks that are ahead by some time looked the same as a stop of that length. Batch time had to believe them, which gave the second, or not, which gave the first.

**Fix:** each node keeps batch time against its machine's uptime, which nobody can set (`UptimeStopwatch`). If any of the machines has run through the stop, batch time goes on by its length, as far as the calendars agree.
Calendars that are further ahead have been stepped, and are treated as under a running controller. A new controller also opens no epoch before a majority has answered it, since that commit would hide the length of the stop.

**What no fix can cover:** a restart of every machine. The calendars are then the only witness, and a stop of a month gives the same disks and the same clocks as a start with clocks that are a month ahead. So batch time jumps only where that costs no row much of its life, and otherwise waits for `accept-clock`.

| option for that case | why not |
| --- | --- |
| Never jump over a week without `accept-clock` | It catches gross errors only, and after a real stop of eight days folds would get a time that is eight days old. That is the likelier case. |
| Let `accept-clock` set batch time back | Folds, deadlines and the offsets of resent dead letters rely on its never going back. |
| Count the uptime since the new boot | The disk may have moved to a machine that has run for a year. |

**Test:** `MeasuredStopTest` and `UptimeStopwatchTest`. The one in `BatchClockTest` whose name starts with `expectedToFail` shows what is left. A stop of up to ten minutes [is now believed](admitted-expired-rows-served-after-reboot.md).
**Cost:** rows whose deadline falls into a measured stop expire at the start, without an operator's word. Clocks that were rightly stepped during one are followed after ten minutes at the earliest.
