# A true resend got 409 if the fifth release had added a field to its source

Found by a model testing the operator's tools.

**Showed:** that release took posts, and a deploy there added a field. After the upgrade, or a restore, the same posts got 409.

**Cause:** its catalogs have no first widths, so events are packed wider than those behind the stored checksums.

**Fix:** a default packs to zeros, and missing fields read as defaults. So where a checksum does not fit, the node tries the events with up to 32 fewer zeros at the end of each (`Narrowing`). A match proves them the same.
A checksum from offset 0 may cover events of both widths. Once a sender's first event has matched only in that way, such a checksum that does not fit counts as not compared, and is not handed to the client.
The first event, the ranges and their parts still give 409 for other events.

To answer every mismatch with 208 was rejected. An old catalog does not say whether a field was added, so every upgraded cluster that had ever deployed would have lost its 409.

**Still open:** a true resend is said to differ, and nothing is applied, in three cases. The added defaults take over 32 bytes. A producer changes nodes in the middle of its resend, and compares the whole stream itself.
Or, by reading, one range has events of both widths.

**Tests:** `WidenedResendsTest`, whose `expectedToFail` methods show the first two cases, and `faults/upgrade`.

**Cost:** a map lookup for each new batch. A resend whose events all end in zeros takes up to 32 more passes over those that a checksum covers, if it differs or covers a range in several batches.
For a stream that began before such a deploy, a difference that only the whole stream's checksum could show gets 208.
