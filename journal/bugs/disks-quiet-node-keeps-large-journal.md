# A quiet node kept the journal file of an outage

Found by seed 3006575 on `a7ea07eb6`, one of 10,000 new seeds. The journal's code was that of 0.9.0.

**How it showed.** "n1 keeps 216064 bytes of files for 0 of chunks", two minutes after the last fault. Of those bytes, 213,504 were the journal file that was not in use, where 562 are usual. No answer was wrong.

**Cause.** The journal's two files take turns, and a snapshot starts a turn. Snapshots follow commits, so an outage makes one file large. That file was deleted only when its next turn began.
The first snapshot after the outage was small and went to the other file. The node then held no copies and got no appends, so it never needed a second snapshot.
[An earlier fix](../simulator-findings.md) covered a large snapshot, but not a small one after many appends.

**Fix.** An oversize file is deleted as soon as the other file's base is synced, as a purge already did. Asking for a second snapshot would also free it, but a node whose files are oversize in every turn would then write twice as many. That was not tried.

**Tests.** `JournalTest.oneSnapshotFreesWhatAnOutageHasAppended` found 1,000,432 bytes without the fix. The seed passes with the fix, but its trace differs, so it proves less.

**Cost.** One more sync of the folder after a turn that grew past 64 MiB. It follows the acknowledgements of that write, and the next write waits for it. It was not timed.
