# A bad CSV row was taken for a joined header

Found by a model testing the fixes of `ingest`. The fix for joined headers had caused it.

**Showed:** under the header `user,kind,n`, the bad row `alice,user,unknown` stopped the file despite `--skip-bad-lines`.

**Cause:** a row of words that is no event, and names one field, counted as a header.

**Fix:** not if earlier rows had that value in that column. Without such a row the two cannot be told apart, and the file is still refused before anything is sent.

**Test:** `EventFileTest.soIsOneOfWordsIfEarlierRowsHadThatValueThere`.
