# A sink under a quota never committed

Found by a model testing the faults that other systems' users have reported.

**Showed:** at 30,000 bytes a second, a sink sent one page of 4 MB again and again.

**Cause:** each page is a transaction, the page was always the largest, and it outlasted Kafka's 60 s.

**Fix:** `PageSize` starts at 1,024 records, doubles while pages are quick and more wait, and shrinks after a slow one. After a failure it starts from one record.

**Tests:** `SinkTest.pagesComeToFitBrokersOfAnySpeed`.

**Cost:** a sink with a backlog needs 7 transactions to reach the largest page, and 17 after a failure.
