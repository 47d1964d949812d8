# A dropped field still made dead letters of Kafka's records

Found by a model testing the Kafka connectors.

**Showed:** after the job had dropped the integer `coupon`, records with text under that name were dead letters, also after a resend.

**Cause:** the decoder still filled dropped fields, by their old types.

**Fix:** a dropped field is filled neither from the value nor from a key or header. `KafkaFormat` now covers which fields are dropped, so no event that lacks such a value reaches a job that has the field back.

**Cost:** none.

**Test:** `RecordDecoderTest.aMemberOfAnotherTypeUnderADroppedFieldsNameIsIgnored`.
