# Joined files were taken for the first of them, grown

Found by a model testing the operator's tools.

**Showed:** after Monday's and Tuesday's files, `ingest` of both joined with Wednesday's applied Tuesday again, and exited with 0. So did a log whose new lines had been sent from a file of their own.

**Cause:** a file that begins with the whole of an earlier one was not judged for likeness, since it would meet its own marks.

**Fix:** the lines after the committed events are judged by themselves. If they begin as another file did, nothing is applied.

**Still open:** an earlier file that stands further on, after new lines, is not found (`expectedToFailSoAreTheyIfNewLinesComeBetween`). Runs are looked up only at a few places, and there is no way to list them.
The sample of lines would find it anywhere. But it would also find the marks of an interrupted run of the same file, and so refuse the rerun that the manual asks for.

**Test:** `EditedFilesTest.joinedFilesAreRefusedButOneThatRepeatsItselfHasGrown`.

**Cost:** a file that has grown is read once more.
