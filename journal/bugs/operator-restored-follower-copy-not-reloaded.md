# A follower that is restored alone must load its copy again

Raised by a model as a fix that had no test, and checked by a model testing feeds.

**How it would show.** The copy keeps the backup's rows, or lacks what the upstream has done since.

**Rule.** A copy goes on from the backup's position only if the upstream is the same job, has published the same fields without a break, and still has all later records. Otherwise the copy is loaded from a snapshot.

**Check.** On a real cluster, a follower was backed up and removed. The upstream added, changed and deleted rows, and kept its records for 2 s. After `restore --job`, the copy equalled the table, and so did the sums that the follower derives from the copy's changes. No code had to change.

**Test.** `FeedChangesTest`, in `reloadsTheCopyOfAFollowerThatIsRestoredAlone`. It was not seen to fail.
