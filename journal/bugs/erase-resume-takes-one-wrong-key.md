# A resumed erasure accepts one wrong key among several (open)

Found by an independent check of [the fix for wrong keys](erase-resume-takes-other-keys.md).

**Shows:** an erasure of two people waits for their records in event time. It is resumed with one key mistyped. The command accepts that, `gone` turns true, and the other person's row comes back.

**Cause:** the control log holds no key, only the time of the newest waiting record. `KeyHolders.missesRecordsOf` therefore checks only that record.

**A fix to try:** keep the number of waiting records in the holder, and demand that the given keys name as many.

**Test:** [its script](../../bugs/erase-resume-takes-one-wrong-key).
