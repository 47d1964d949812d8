# One sender can move another's stream ahead (fixed later)

Found by a model testing the clients.

**Shows:** a client without the `admin` right sent an empty batch for offsets 10 to 1,000 of another's stream. That producer's next batch got `OverlapException`, and was not applied.

**Cause:** a batch may have more offsets than events, and a stream has no owner.

**Fix:** none was found that keeps the manual's promises.

| way | why not |
| --- | --- |
| Refuse empty batches that skip, or ask for the `admin` right | A batch with one event does the same. Any sender may have gaps, and `ingest` keeps its marks so. |
| Refuse a skip in a stream that has had none | The request is byte for byte that of a sender with gaps who has restarted or changed nodes just before its first gap. That sender would be stuck for good. |
| Give a stream to the account that began it | It does not help senders who share an account, as in the script, and it stops a sender whose account is replaced. It needs a new format for commits, the control state and backups. |
| Apply later events at offsets that were skipped | A restore skips offsets whose events were applied. |

Whoever may post to a stream can just as well fill its offsets with events. What can be done is to tell the other sender, who now never gets success for such offsets, [not even in a failover](clients-rival-passes-for-lost-try.md).

**Since fixed:** see [Retries](../retries.md).
