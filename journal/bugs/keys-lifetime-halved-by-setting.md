# A change of settings shortened the life of keys

Found by a model reading the manual.

**Showed:** After a power cut and a start with `commits-per-interval = 2`, a retry within `key-lifetime` got `key_expired`. After a clean stop it did not, since a checkpoint holds each key's time. Ids that clients and nodes make up lost half of their life either way.

**Cause:** A life was a number of epochs, and the setting decided how long an epoch counts.

**Fix:** Lives are counted in intervals, and one epoch of each interval counts, however many commit.

**Elsewhere:** A raised `key-lifetime` made an owner believe that it still had answers which had expired, so a timed key without a fingerprint was applied again. An owner now relies on answers for 700 s at most.
The first 700 s after a lifetime below the default is raised needed [a second fix](keys-raised-lifetime-applies-twice.md).

**Cost:** With two commits an interval, made-up ids take as much heap as with one, which is twice what they took.

**Test:** `KeysAcrossSettingsTest`.
