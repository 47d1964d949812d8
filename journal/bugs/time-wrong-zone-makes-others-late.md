# Wrong zone makes others late

Found by a model testing the running system. It is open.

**Shows:** One sender's event is dated less than a day too new, as by a wrong time zone. The watermark follows it, and other senders' ordered events become late.

**Cause (read):** only a leap of over a day is refused, and the watermark passes a silent stream.

**Test:** `bugs/time-wrong-zone-makes-others-late`, which is expected to fail.
