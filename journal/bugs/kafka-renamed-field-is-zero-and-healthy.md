# A field that every record misnamed was 0, while `status` was healthy

Found by a model that checked what the manual admits.

**Showed:** 2,000 records with `amount` in place of `n` summed to 0, on a topic that had been empty at the deploy.

**Cause:** only a deploy judged names. Later there was just a note.

**Fix:** `FieldWatch` looks at each record before it is applied. The first record that lacks a field, and has a name that never came with that field, waits in Kafka until the field arrives again or an operator decides. Which fields are optional commits with the partition's position (format 7), so a restart neither releases a record nor stops at a rare field.

**Rejected:** a dead letter for every suspect record, since the first record of a new kind looks just the same, and would lose its order. A stop after 1,000 records without the field, since that applies 1,000 zeros and stops topics whose field is rare.

**Left:** if the field is optional already, as when producers rename it one by one, and the new name is no other spelling of the old, records are applied with the default. `status` turns unhealthy after 100 of them in a row, unless the reader has restarted since the field last came.

**Cost:** some work for each name of each record, not measured. The first record of a new kind holds its partition until the field next arrives, and reads are stale meanwhile.

**Tests:** `FieldWatchTest`, `KafkaSourceTest.aFieldThatIsRenamedLater…` and `.anOptionalFieldBesideAnExtraOne…`.
