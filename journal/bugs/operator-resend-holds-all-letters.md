# `dead-letters resend` ran out of memory

Found by a model reading the code, and then reproduced.

**Shows:** with 180 MB of letters and a heap of 200 MB, the command ended with "Java heap space", and sent nothing.

**Cause:** it held all letters in memory, in order to sort them.

**Fix:** it works in passes, each over the oldest letters that fit a twelfth of the heap (`OldestLetters`). A pass ends between two batch times, because the marks of sent letters go by time.

**Cost:** two scans of the letters for each pass. The letters of one epoch, those that cannot be sent, and those of `--stage '(sink)'` must still fit at once.

**Elsewhere:** backups and exports give up after five lost snapshots. That stays. Each loss takes a failure, the command says that it failed, and without a bound it could run for ever.

**Test:** `OldestLettersTest`.
