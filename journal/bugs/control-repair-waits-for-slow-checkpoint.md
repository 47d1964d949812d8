# A repair waited out the pause of a slow checkpoint

Found by `NeededCopiesTest`, once checkpoints had grown by 96 bytes each.

**Showed:** in the simulator, at a very low bulk rate, a repair's first part went out 95 s after a node was lost, and the moves missed the test's limit.

**Cause:** the pause after a part was fixed when the part was made. One of an ordinary checkpoint, at a 32nd of the bulk rate, held up a repair that had become due meanwhile.

**Fix:** `Pacer` reckons the rest of that pause, and the parts that are queued, at the repair's pace.

**Test:** `NeededCopiesTest.theLossOfAnotherHolderDoesNotMakeItDrained`, unchanged. **Cost:** none.
