# A resent Kafka record had 0 in a renamed field

Found by a model testing Kafka.

**Showed:** a record became a dead letter, its field was renamed, and `resend` applied it with 0 and deleted the letter.

**Cause:** the decoder of a resend knew only other spellings, and not the source's dropped fields.

**Fix:** a record with a dropped name and without its successor stays a dead letter, unless `missing` names the successor.

**Cost:** none.

**Test:** `RecordDecoderTest.aLetterWithTheFormerNameOfAFieldIsNotAppliedWithTheDefault`. `RecordDecoderTest` was seen to fail with the fix switched off.
