# A second restore reported success although a row was missing

Found by a model testing the running system.

**Cause:** any difference in a job that follows an output was put down to its feeds.

**Fix:** a follower that has changed is never called restored (`FeedChangesTest`).
