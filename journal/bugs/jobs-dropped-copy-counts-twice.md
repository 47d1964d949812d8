# A dropped copy that came back doubled the sums derived from it

Seen once by a model testing the operator's tools, and reproduced on a real cluster by a model testing feeds.

**How it showed.** A follower summed the changes of a copy. After a deploy without the copy, `table drop` and `job rollback`, every sum was twice the upstream's. The rollback asked for no flag, and `status` was healthy. Without `table drop`, the sums stayed right.

**Cause.** A load reports the rows that differ from the copy's. The drop had removed those rows without a change, so the load reported all of them as new.

**Fix.** The old rows are gone, so nothing can work out the right changes. A deploy or rollback that takes the changes of such a copy is refused without `--drop copy:TABLE`. A copy that is only looked up needs no flag.

**Cost.** One more flag for whoever wants to rebuild the derived tables.

**Test.** `FeedGateTest.aDroppedCopyReportsItsRowsAgainOnlyIfThatIsAccepted`, which failed before the fix.
