# A renamed source applied its whole topic again

Found by a model testing the Kafka connectors.

**Showed:** after `events` had become `orders`, with the same topic and table, 100 records counted as 200.

**Cause:** offsets belong to a source, and a start looked for earlier readings only among that source's streams.

**Fix:** a reading of a source that the job no longer declares makes any other source's start need `WHERE@ID`. The deploy is refused with the offsets. The new reading records which one it replaces, so the old one ends if a rollback brings its source back.

**Rejected:** carrying the offsets over unasked. A new source that fills a new table would then lack the history.

**Cost:** a rename takes two deploys.

**Test:** `RenamedSourceTest`.
