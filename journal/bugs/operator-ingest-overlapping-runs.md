# Two runs of `ingest` on a growing file both applied its first lines

Found by a model testing the operator's tools.

**Showed:** 718 lines gave 1,234 views, and all runs exited with 0.

**Cause:** an earlier file counted only once it had committed events, and a lost race for its length was ignored.

**Fix:** a run takes a place in a list before it sends anything, and only one can win a place. The loser hashes its file at the winner's length, and joins that stream. If the winner read more, the loser reads on in the file to see that. A key made from a standard start could not do this, since the shorter run cannot name the longer one's starts. A lock on the path would miss a renamed file.

Still so: a pipe or a copy that is only the start of an earlier file cannot be read on. It is refused once that file has left its marks, if it holds about half of it. Otherwise it is a new file.

**Test:** `IngestCommandTest.runsThatOverlap…`, in both orders.

**Cost:** see [the list](edges-grown-file-applied-twice.md).
