# A retry was applied twice after `key-lifetime` had been raised

Found by a model testing the [fix for changed settings](keys-lifetime-halved-by-setting.md).

**How it showed.** A timed key was used under a `key-lifetime` of 40 s, and lost its fingerprint to an erasure or for lack of memory. The nodes were restarted with a longer lifetime, and a retry was applied again.

**Cause.** A young key passes as new if it has no answer. The owner worked out from its present setting how far back its answers reach.

**Fix.** Each partition notes the latest time that a key with an expired answer can carry, and its checkpoints keep that time. A key up to that time is refused if its fingerprint may be missing. The noted time is always past, so a key that is made now still works.

**Elsewhere.** A backup from a cluster with a short lifetime had the same fault when it was restored with a longer one. Backups and the checkpoints of 0.7.0 do not have the noted time, so the time of their loading stands for it.

**Cost.** 56 bytes in each checkpoint. An unused key that was made before a restore or an upgrade is now refused at once, and not only after 400 s, if fingerprints of its row from about that time are missing.

**Test.** Three cases of `KeysAcrossSettingsTest`, which failed before the fix.
