# A sink under a quota never committed

Found by a model testing the faults that other systems' users have reported.

**Showed:** at 30,000 bytes a second, a sink sent one page of 4 MB again and again.

**Cause:** each page is a transaction, the page was always the largest, and it outlasted Kafka's 60 s.

**Fix:** `PageSize` starts at 1,024 records, doubles while pages take under 15 s and more wait, and shrinks after a slower one. After a failure it starts from one record.
At first it doubled only under 3 s, and so stayed at one record where every transaction took longer.

**Tests:** `SinkTest.pagesComeToFitBrokersOfAnySpeed`, `SinkTest.pagesGrowAgainThoughEvenOneRecordTakesSeconds`.

**Cost:** a sink with a backlog needs 7 transactions to reach the largest page, and 17 after a failure.
