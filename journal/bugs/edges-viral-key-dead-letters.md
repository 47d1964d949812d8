# A viral video's events found no room to wait

Found by a model testing edge cases.

**Showed:** of a million plays in order, 30% for one video, 217,000 to 272,000 became dead letters.

**Cause:** a key's waiting records were one row of 990,000 bytes, and all of an epoch's wait before any is folded.

**Fix:** when the row is full its records move to a page, which is another row of the table, and the key's own row keeps the page's number and earliest time (`HeldQueue`). A page is read only when that time is next.
Pages lie in the key's partition. Their names hold the key's hash, by which an import or a restore routes them, and deleting the key's row deletes them. Old lineage never overflowed a row, so it replays as it did.

| other option | why not |
| --- | --- |
| Push back sooner | A live key with 30 s of lateness can need more than a row by itself. |
| Larger rows | A row must fit in one event to be restored, and each epoch would sort and rewrite all of it. |

**Test:** `EventTimePropertyTest`, and in `EventTimeTest` the import into other partitions and the delete. They replace the test that counted the dead letters. **Cost:** a copy of each full row, and of each page that an epoch takes from. A client cannot read a page by its key, only by a scan. A single record over 990,000 bytes is still a dead letter.
