# A timestamp gave milliseconds to a field that counts seconds

Found by a model testing Kafka.

**Showed:** an Avro timestamp filled `at_s` with milliseconds, where the same time as text gave seconds.

**Cause:** only text followed the unit in the name.

**Fix:** Avro's and Protobuf's timestamps and durations, and a record's own timestamp, follow it too.

**Cost:** a job that relied on milliseconds in such a field must rename it.

**Test:** `RegistryFormatsTest.aTimestampHasTheUnitThatItsFieldsNameGives`.
