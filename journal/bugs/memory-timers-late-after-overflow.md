# Timers fired late after an overflow

**Found by** a model reviewing the simulator's checks. `OnTime` excused timers for 32 epochs after an overflow.

**How it showed.** An epoch could be read whose batch time had passed a timer that had not fired.

**Cause.** After [an overflow](engine-shuffle-outgrows-memory.md), epochs took no timers, or only a quota of them, and were readable all the same.

**Fix.** An epoch whose quota holds back a timer, or a record in event time, is [partial](stress-saved-updates-crash-loop.md). Later pieces fire the rest at the same batch time, and only the last can be read.
A timer may set itself again for the same time, so after 64 pieces the rest is spread over later epochs, as any large burst is. `OnTime` excuses nothing again. It counts a partial epoch as the readable one that ends its run.

**Test.** `TimersInPiecesTest`, and the mutant `read-before-the-timers`.

**Cost.** Reads are stale and input waits while those pieces run.
