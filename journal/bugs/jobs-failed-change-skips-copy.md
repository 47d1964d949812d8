# A function that failed on a change kept it from the copies

Found by a model testing jobs and feeds, and by one testing the operator's tools.

**How it showed.** The copy lacked a ban, unmarked. A resend of the dead letter later wrote old values into the copy.

**Cause.** `publish` was one more branch of the job's own flow of changes, and a failure undid all branches.

**Fix.** A change is published apart from the job's steps, and a resent letter goes only to those steps.

**Cost.** None.

**Test.** `PublishedTableTest`.
