# After a deploy added a field, a true resend was told that it differs

Found by a model testing the clients.

**Showed:** the same post got 200, and after a deploy that added a field to its source, 409. Following the manual's advice then doubled it.

**Cause:** resends are compared by the checksum of their packed bytes, and the packer wrote a default for each field that it knew.

**Fix:** the catalog remembers how many fields a source first had (`Catalog.firstWidth`). Fields that were added later are left off the end of an event while they have their defaults, so its bytes do not change.
Leaving off all trailing defaults needs no memory, but would have made every stream that an earlier release stored differ from its own resend. Trying each earlier width on the node cannot check a whole stream that spans a deploy.

Left: a released Java client still packs every field, and a field that an earlier release added counts as one of the first. Nodes [allow for most of that](operator-resend-across-upgrade-gets-409.md).

**Tests:** `AddedFieldsTest`, `FirstWidthsTest`. **Cost:** none for a source that has gained no field.
