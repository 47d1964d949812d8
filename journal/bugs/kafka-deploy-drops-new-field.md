# A deploy that added a field gave the new job Kafka records without it

Found by a model testing the Kafka connectors.

**Showed:** every record had `amount`, and a deploy added that field. The new job got 0 for it in 340 records. Where the field was a key, those became dead letters that could not be resent.

**Cause:** a reader packs records by the fields that it was made with, and leaves other members out. Its batches did not say so, and those that were under way went into the new job's epochs.

**Fix:** a reader's connection names a hash of the source's fields and Kafka parameters (`KafkaFormat`). A node routes no batch whose hash is not the running job's. The new job's reader goes on from the committed offsets, and packs those records anew.

**Left:** `ingest` with ignored columns packs its whole file before it sends any, by the job that ran then.

**Tests:** `KafkaFormatTest`.

**Cost:** a node looks through a stream's waiting batches before it routes any. Not measured.
