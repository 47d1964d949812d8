# A producer of 0.7.0 is refused for a field that it gives as 0

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** A job has added one field to a source, and dropped another. A Java producer of 0.7.0 still sends the dropped one, and gives the added one as 0, false or empty. Its batch is refused as misnamed.

**Cause.** That client does not say which fields it was given, so `OutdatedBatches` takes a packed default for an absent field. The refusal stays, since a renamed field would otherwise count as 0.

**Test.** `bugs/clients-070-producer-refused-for-zero`, which is expected to fail.
