# time-short-outage-counts-as-idle (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/time-short-outage-counts-as-idle) shows it.

**Kind:** broken promise: events that are in order are refused as late, and timers and windows move on early. Nothing acknowledged is lost.

**Promise:** "After an outage or a restore, the wait starts anew" (`EventTime.advanceWhenIdle`); "Silence counts only while the cluster runs" (`EventTime`).

**Trigger:** a source has `advanceWhenIdle(5 s)`. The server is killed while its sender is live, and is back after 6 s. The watermark at once jumps over the outage, and the event that the sender could not deliver gets 422 `late`. After an outage of 14 s (`--control`) the same event is taken. It needs an idle time that an outage of under ten seconds, with the silence before it, can reach.

**How often:** every run, on `dev`. Five nodes were not tried.

**Cause (read):** engine/src/main/java/io/tidetable/engine/watermark/SourceWatermark.java:68, 179 and 219 start the idle wait anew only after a gap of over `OUTAGE_MILLIS`, 10 s. A shorter gap counts in full, although line 44 limits it for the streams' own silence.
