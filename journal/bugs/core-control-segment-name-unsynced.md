# A power cut could take a segment of the control log

Found by reading Ratis, and shown on real processes by a model testing the core.

**How it showed.** On a file system that does not sync a new file's name with its data, a power cut just after an election lost committed records.

**Cause.** Ratis starts a segment with each term and every 4 MB. It syncs the entries, but not the folder.

**Fix.** `SegmentNames` lists the folder before a follower answers an append, and before any voter applies an entry. If the names have changed, it syncs the folder.

**Other ways.** Syncing the folder each time would add a sync to every commit.

**Tests.** `NewLeaderTest.aSegmentsNameIsSyncedBeforeItsEntriesCount`.

**Cost.** A listing of a folder with a few files for each append and each applied entry, and one more sync for each segment.
