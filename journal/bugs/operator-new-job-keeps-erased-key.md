# A job that was deployed during an erasure kept the key, and nothing said so

Found by a model testing the operator's tools, after the fix for [a new feed](operator-new-feed-brings-erased-row-back.md).

**How it showed.** An erasure waited for an output's record. A new job then followed that output into a table of its own, which the caller could not have named. The erasure ended as done, and the new table had a row of the key.

**Cause.** The new job's part found the table, but the stored erasure had no place for it.

**Fix.** `JointErasure` stores each table that a later part finds. The erasure stays pending until the caller erases the keys there or spares the table. Tables that the first call has reported count as spared.

**Rejected.** Deleting the row unasked could destroy other data, since a key may mean something else in another table. Refusing the deploy would let hourly erasures block deploys for ever.

**Test.** `FeedStartTest.anErasureAsksAboutATableThatGetsItsKeyLater`, and `JointErasureTest`.

## Four more gaps of the same kind

A model found these by reading the code. The first and the third were then shown on real nodes of 0.8.0, and have cases in `FeedStartTest` and `FeedsTest`. The other two need a narrow timing, and were not shown.

| gap | fix |
| --- | --- |
| An erasure on a cluster without named jobs watched no output, so it missed the first job that was deployed. | It watches the outputs that hold its keys, under its own number. |
| A feed that was added and removed between two looks was never found. | The decision that ends an unknown feed of a watched output makes the erasure await that job and its followers (`Decision.EndFeeds`). |
| A copy was skipped if its upstream had been removed meanwhile. | Copies are found before the missing tables are left out. |
| The watch outlived the erasure by up to a minute, so a later follower could lose a row that was made anew. | The call that would report the end first records the end of the watch. |

## A job that begins to copy

Found by a model testing these fixes. An erasure waited for a record in event time, and a new job began to copy the table. The record made the row again, the copy got it, and the erasure deleted it again. It then ended as done, with the key in the new job's files.
The watch had left copies out, because a new copy reads no old records. But it does read the new ones that waiting records make. Now every new feed of a watched output counts. `FeedStartTest.anErasureWaitsForAJobThatBeginsToCopy` tests that.

## Clients of 0.8.0

A client works out an erasure's progress from its parts. One of 0.8.0 cannot read the further tables, and does not look for the further parts of an erasure that began in `main` alone. So it reported such an erasure as done.
Its requests now lack a flag, and the controller refuses them for just those erasures, with the advice to use a newer client (`PurgeTest`). Showing it a part that never ends was rejected: its caller would wait for ever, and be told of a job that is down.

## A new job in event time

Found by a model testing these fixes. The new job's part looked at its tables while the record still waited in event time, and so found no row. The record was folded later, and nobody was asked about its row.
A job whose later part finds waiting records now stays awaited, and gets one more part once they are folded (`Part.folding`). Only one, since new input with the key could go on for ever. `bugs/replaced/erasure-leaves-row-of-new-job-in-event-time` tests that.
