# After a restore was cut short, `status` advised skipping records that the backup had

Found by a model testing the operator's tools.

**How it showed.** A restore ended after it had let the jobs go, and before it had sent the records that were on their way between them. `status` called those records missed, and offered only a `skip`. Running the restore again would have brought them.

**Cause.** The feed's position looked just like that of a follower whose upstream was restored alone.

**Fix.** Before any job runs, the restore clears the cursor of each feed whose records it has yet to send. Such a feed asks for the restore to be run again. It still names a `skip`, for an operator whose backup is gone.

**Cost.** A restore takes one more epoch for each feed of an output.

**Test.** `FeedChangesTest`, in `asksForTheRestOfARestoreThatWasCutShort`. It was not run in its present form without the fix, whose message it asks for.
