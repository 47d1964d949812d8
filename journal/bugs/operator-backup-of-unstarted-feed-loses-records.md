# A backup lost the records that a new feed had yet to take

Found by a model testing the fix for [feeds that had not started](jobs-unstarted-feed-skips-in-silence.md), which had brought this bug.

**How it showed.** A follower was deployed paused, backed up and restored. It lacked the output's records from before its deploy.

**Cause.** The backup saved the records after the feed's noted epoch, although the feed starts at the oldest record.

**Fix.** The backup asks `FeedStart` where the feed goes on, as the feed itself does.

**Test.** `FeedStartTest`.
