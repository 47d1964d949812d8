# Another message of a .proto file hid a misnamed field

Found by a model testing Kafka.

**Showed:** producers moved from `Order` to `OrderV2`, whose price had another name. Every price was 0, and `status` was healthy.

**Cause:** the names of all messages of one schema were gathered together.

**Fix:** each message has its own names.

**Elsewhere:** so were the names of a JSON array's elements. Each element is now judged alone.

**Cost:** none.

**Test:** `RegistryFormatsTest.eachMessageOfAProtoFileHasItsOwnNames` and `FieldWatchTest.anotherSpellingIsNeverApplied`. `FieldWatchTest` was seen to fail without the fix. `RegistryFormatsTest` was not run without it.
