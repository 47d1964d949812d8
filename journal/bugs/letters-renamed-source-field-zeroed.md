# After a source's field was renamed, older records were folded with its default

Found by a model testing dead letters and event time, also as time-renamed-source-field-zeroes-waiting.

**Showed:** a deploy renamed `amount` to `cents`. `dead-letters resend` then applied 20 orders with 0 and removed their letters. Orders that waited for event time were folded with 0 too.

**Cause:** a source keeps the fields that its job has dropped, so a rename looked like one more field at the end. Both guards worked only for a `job.schema`.

**Fix:** the catalog remembers which fields the jobs declared (`SourceFields`). A deploy is refused if a stage in event time both loses and gains a field of its source.
A letter stays if it has a value that the job does not read, and none for a field that the job has gained since or brought back (`Renaming`). A job that declares both names takes it.

**Test:** `RenamedFieldTest`. **Cost:** a drop and an unrelated addition look the same as a rename. In event time they take two deploys, and such a letter needs a job that declares the dropped field.
