# A measured stop dropped an output's records before its sink could read them

Found by a model attacking [the fix of batch time after a start](operator-batch-time-after-a-start.md), which had caused it.

**Showed:** all nodes were killed, and started after more than the 30 s for which an output kept its records. The last epoch's 100 records never reached Kafka.

**Cause:** the first epoch went on by the whole length of the stop, and records expire as rows do, although nobody could read them meanwhile.

**First fix, replaced:** the jump took at most a hundredth of the time for which an output is kept. That left timers late after every stop of a job with an output.

**Fix:** batch time makes the whole jump, and outputs go by a clock of their own (`OutputClock`). The commit that ends a stop also records its length in the control log (`Decision.Resume`).
A record is dropped once batch time less the stops has passed its deadline. When the records from before a stop have gone, that clock jumps by the stop, so later records are kept no longer than usual.
The jump of `accept-clock` counts as a stop too, and so does the time in which owners load their rows after a start.

Deadlines are written as before, and no fold reads a chunk, so lineage and digests are unchanged. The epoch that jumps does not know of its stop until it commits, so sweepers free chunks by the last committed time.

| rejected on paper | why |
| --- | --- |
| Write every chunk again with a later deadline. | It doubles the output's memory at a start, and must be in lineage. |
| Add to each chunk's deadline the stops since its own time. | After a deploy that shortens the time, newer chunks would go before older ones. |
| Drop nothing for the output's time after a stop. | Stops that follow one another would keep records without bound. |
| Take every long gap between commits for a stop. | Under overload nothing would be dropped. |

**Tests:** `OutputsThroughAStopTest`, `OutputClockTest` and `BatchClockTest`.

**Cost:** the control state has format 7. An expired chunk's memory is freed one epoch later.
