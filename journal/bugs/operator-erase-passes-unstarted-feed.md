# An erasure ended before a new feed had run

Found by a model testing the fix for [feeds that had not started](jobs-unstarted-feed-skips-in-silence.md), which had brought this bug.

**How it showed.** `erase` was done, and the follower's row came back once the follower was resumed.

**Cause.** The erasure took a new feed's noted epoch for its progress, although the feed starts at the oldest record.

**Fix.** A feed that has not started has passed nothing.

**Test.** `FeedStartTest`.
