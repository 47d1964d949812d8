# A true resend gets 409 if the fifth release had added a field to its source (open)

Found by a model testing the operator's tools.

**Shows:** that release takes posts, and a deploy there adds a field. After the upgrade, or a restore, the same posts get 409.

**Cause, by reading:** its catalogs have no first widths, so events are packed wider than those behind the stored checksums. Such a mismatch proves nothing, and could be answered with 208.

**Fix:** none has been tried.

**Test:** `bugs/operator-resend-across-upgrade-gets-409`.
