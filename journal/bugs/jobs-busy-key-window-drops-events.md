# Most of a viral key's events became dead letters, far below the window's limit

Found by a model testing jobs.

**How it showed.** With five distinct counts, a window counted 546,101 of 3,730,000 events, while the key's panes never took half of their 480,000 bytes.

**Cause.** A record's cells were charged at 20 bytes each, although packing drops most cells of a sketch, and leaves 2 bytes of the others.

**Fix.** A record that does not fit in the row's log is packed together with the panes, in scratch memory. It fails only if the result passes the limit. Cells that have waited for the watermark take the same way.

**Cost.** Each such record pays for one packing of its key, also if it then fails.

**Test.** `WindowRulesTest.aBusyKeyIsJudgedByItsPackedPanes`, in both kinds of time.
