# Debezium's deletes became events of defaults

Found by a model testing the Kafka connectors.

**Showed:** with `envelope=payload.after`, a delete was folded as a write of zeros.

**Cause:** a null or missing envelope counted as all fields left out.

**Fix:** a null envelope is a tombstone: it sets the source's tombstone field, or is a dead letter. A missing one is a dead letter. Each element of an array is checked in the same way.

**Tests:** `RecordDecoderTest`.

**Cost:** a job that relied on such events needs a tombstone field.
