# A topic's history became dead letters, and resending them undid newer rows

Found by a model testing the clients.

**How it showed.** Old records lacked a field that producers had added later, and had a name that the job did not need. The deploy passed, the old records became letters, and `resend` applied them after the newer ones.

**Cause.** The deploy sampled only the newest records, and excused those from before a field first came, although it was about to read them.

**Fix.** While a source's start is open, a deploy or rewind also samples the records at that start, and excuses none.

**Cost.** It is a sample. Records that lack a field only in the middle of a topic still become letters, with an unhealthy `status`, and a resent letter comes out of order as any does. Stopping the partition at such a record would keep the order, but would let one stray record stop a topic.

**Test.** `KafkaSourceTest.soIsOneThatWouldStartAtRecordsFromBeforeAField`.
