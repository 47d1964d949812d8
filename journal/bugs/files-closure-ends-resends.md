# `close-streams` could end `dead-letters resend` for good

Found by a model reading the fixes to dead letters.

**Showed:** after `close-streams d --for-good`, every resend failed with "stream 'dead-letters-again' has been closed for good".

**Cause:** the command closes the prefix in every source, and the resend's stream has one fixed name. The closure also made the cluster forget which letters had been sent.

**Fix:** the resend's stream and its marks are named `dead-letters-kept:…`, and no closure covers such names. That also mends a cluster, or a backup, in which the prefix is closed already.
Refusing the prefix would not have. Sparing the old names would have changed what an old control log replays to, and its commits name streams by their numbers.

**Test:** `ResendAfterClosureTest`. **Cost:** those streams, one for each stage and source, cannot be forgotten.
