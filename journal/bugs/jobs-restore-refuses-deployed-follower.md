# A follower that was deployed first could not be restored

Found by a model testing jobs and feeds.

**How it showed.** `restore` said that the job had taken events from `feed:upstream`.

**Cause.** A feed saves its position as soon as its job starts.

**Fix.** A feed's stream is no input, and nor are the rows of an unwatched copy. The backup's position is written after the stream's present offset, so no stream needs resetting. A job whose feeds have made other rows is still refused, since it may be in use, and the refusal says to deploy it paused.

**Cost.** None.

**Elsewhere.** In a spare cluster, a running follower took its upstream's restored records for new ones. A restore now puts all jobs at rest before it loads any.

**Test.** `FeedChangesTest`.
