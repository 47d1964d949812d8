# A deploy during a Kafka batch's pieces gave the new job records without its new field

Found by a model testing the fix of [an earlier bug of this kind](kafka-deploy-drops-new-field.md).

**Showed:** every record had `amount`. While a batch was applied in pieces, a deploy added that field. The new job got 0 for it in 485 of 500 records, and their offsets were committed.

**Cause:** a batch's `KafkaFormat` was checked only before it was routed. The pieces of a stored batch went to whichever job ran, and its stream had moved past them, so nobody read them again.

**Fix:** the controller holds a deploy that changes the format of a stored Kafka batch's source until the last piece has committed. It checks when it would propose the deploy, which aborts any open epoch, so no batch can be stored in between.
A held deploy is refused as busy when another admin request comes or its time is up, and the client tries again. So a deploy that only makes the job fan out less still passes at once.

**Tests:** `DeployInPiecesTest`.

**Cost:** such a deploy waits for the batch, and fails if that outlasts the client's minute. That goes for any change to the source's Kafka parameters, also one that stops the reading.
