# A row expired under a saved update if epochs stopped just then

Found by a model testing the core under faults.

**Showed:** a cart that lives 10 s got 5 items, and 5 s later one more. Three of five nodes were then paused for 6 s. Afterwards the cart held 1 item.

**Cause:** an update met the rows that were live at its own epoch's batch time, and that epoch was dated after the outage. With no fault, the same happened to an update in the last interval before a deadline.

**Fix:** updates meet the rows that were live in the last epoch that committed, which are those that their senders could read. What they write gets its lifetime from their own epoch.
A partition with updates sweeps only up to that time. Lineage has the time, so copies agree, and older lineage replays as it ran.

To date the first epoch after an outage early would have cut short the lives of all rows that it writes.
That is done only [if it leaves updates to later pieces](memory-later-piece-meets-expired-row.md).

**Test:** `LateUpdateTest`, and `TwinTest`, whose twin now expires rows after an epoch's updates.
**Cost:** under a job with lifetimes, 10 bytes of lineage for each partition with updates in an epoch, and an expiry there is reported an epoch later.
