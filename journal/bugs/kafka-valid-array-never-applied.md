# kafka-valid-array-never-applied (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/kafka-valid-array-never-applied) shows it.

**Kind:** valid input is never applied. With a larger record, its partition stops, and only `oversized=skip`, which loses the events, ends that.

**Promise:** "a record's value is a JSON object, or an array of objects of which each is an event"; "Each record is applied exactly once"; a letter is for "a malformed record" (kafka.md). The manual names no limit for an array.

**Trigger:** an array of 30,000 small, valid events in one record of 409 KB, well within Kafka's default limit, with `field.session=key` and a UUID as the key. The same events in three records (`--control`) are applied.

**Got:** one dead letter, "an event takes at most 1048577 bytes, not 1221745", although each event has about 40 bytes. `resend` fails again, and no setting or sensible change of the job helps.

Also seen, with a raised `message.max.bytes`: an array of 200,000 events, and one of two events of 700 KB, each stopped its partition with "Mend the job", and all reads of the job were stale.

**How often:** 3 of 3 runs, one of them on 0.8.0. The stop is new in 0.9.0. `tidetable dev`, default settings.

**Cause (read):** `JsonValue.addArray` (`JsonValue.java:109`) packs all elements, each with its copy of the key, headers and topic, as one entry, to which `EventBatch.java:363` applies the limit of a single event.
