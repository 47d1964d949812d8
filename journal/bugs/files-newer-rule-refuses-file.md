# After a deploy raised a bound or added a key, `ingest` refused a file that it had committed

Found by a model attacking the fixes to resends.

**Showed:** the same file got "line 1: the header has no column for field 'land'. Nothing was sent", and a grown one could not go on. With `--skip-bad-lines`, its committed lines were called bad.

**Cause:** every line was judged by the running job's rules before the stream was looked up. [Posts had the same fault](clients-resend-breaks-newer-rule.md).

**Fix:** if an input has bad lines and its stream has events, it is read again with that many events excused from keys and bounds (`SourceRules`). The cluster must then find them the same. Later lines meet today's rules.
With `--skip-bad-lines`, the former rules must also turn down the same lines as before. The cluster does not keep them, so up to three guesses are compared, strictest first.
A register keeps the offset at which the present rules began. Without it, the next run excused a line that this one had skipped.

**Still open:** if the first run skipped a line for a bound that has since been raised, no guess fits, and the file is refused with nothing applied. Lines can only be sorted by the old bound, which would have to be stored with the stream.

**Test:** `NewerRulesTest`, whose `expectedToFail…` shows what is left.

**Cost:** such a file is read several times, and JSON Lines on one thread. A pipe is copied to a temporary file if its `--stream` has events. A new file with a bad line is hashed once more before it is refused.
