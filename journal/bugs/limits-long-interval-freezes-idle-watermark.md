# limits-long-interval-freezes-idle-watermark (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/limits-long-interval-freezes-idle-watermark) shows it.

Kind: old answers that are not marked stale, for as long as the source is quiet. It takes no fault, only a documented setting (`interval`, "from 10 ms to 60 s").

Promise: T11, "Once the source has had no event and no backlog for that long, the watermark moves on" (docs/event-time.md). N1, a window's fields fall without events. T10, the waits of ten seconds and a minute.

Trigger: `--interval 11s` or more, and a source with `advanceWhenIdle` that falls silent.

Seen, 3 of 3 on `dev` (twice at 11 s, once at 15 s); the control at 9 s passes in 37 s. 130 s after the last event, with `advanceWhenIdle(15 s)`, an acknowledged event was still not folded, and a window of 20 s still showed 2 plays.

Reads had `stale: false`, and `status` was healthy. `run --cluster` uses five nodes.

Cause (read; the threshold between 9 and 11 s fits it): `SourceWatermark.tick` (engine/watermark/SourceWatermark.java:403) takes any gap of over `OUTAGE_MILLIS` (10 s, :68) between two ticks for an outage, and starts the idle wait again. A tick comes once an epoch, so every tick is an outage.

Same mistake elsewhere:

- `MAX_TICK_MILLIS` (:45, :368) counts at most 1 s of silence in an epoch. So above an interval of 1 s every wait for a stream is multiplied by the interval in seconds. Seen once: `waitForStreams(5 s)` took 75 to 89 s at an interval of 15 s. The minute for a silent stream would be an hour at 60 s.

- `endsOutage` (:179) uses `OUTAGE_MILLIS` too (read only).
