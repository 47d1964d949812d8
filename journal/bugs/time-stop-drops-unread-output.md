# A measured stop dropped an output's records before its sink could read them

Found by a model attacking [the fix of batch time after a start](operator-batch-time-after-a-start.md), which had caused it.

**Showed:** all nodes were killed, and started after more than the 30 s for which an output kept its records. The last epoch's 100 records never reached Kafka.

**Cause:** the first epoch went on by the whole length of the stop, and records expire as rows do, although nobody could read them meanwhile.

**Fix:** the jump takes at most a hundredth of the shortest time for which an output is kept. The rest is made up as after a stop that nobody measured.

**Test:** `BatchClockTest`. **Cost:** under a job with an output, timers are late after a stop again, as in the last release. A clock of their own for outputs would end that, and was not built. `BatchClockTest` has a test that is expected to fail for it.
