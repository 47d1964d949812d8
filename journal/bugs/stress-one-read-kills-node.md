# Reads that should have got 413 could end a node

**Found by** a model testing the cluster under stress.

**How it showed.** Eight reads of 1,000 keys, each key naming a row of 900 kB, ran the gateway out of heap.

**Cause.** The gateway fetched all rows, and only then held them against its limits. A listing likewise kept up to 1,000 whole rows.

**Fix.** `HeldRows` counts each row against the read's 8 MiB and the node's 256 MiB as it arrives, and a row that does not fit is dropped. The gateway asks for 64 rows first, then for up to 256, and then for the rest, so a read that is too large ends early.
A page of a listing ends at 6 MiB.

**Also considered.** Counting alone bounds the memory, but the refusal would still wait for a gigabyte of rows to cross the shared connections.

**Test.** `LimitsTest.aReadThatIsTooLargeIsRefusedBeforeMostOfItsRowsAreFetched` and `ListingTest`.

**Cost.** A gateway's read of over 64 keys takes one more round trip to the owners, and one of over 256 takes two.
