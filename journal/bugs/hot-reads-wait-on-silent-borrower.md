# Reads of a hot row waited on a silent borrower

Found by a model reviewing the design.

**Showed:** in a test without standbys, reads of a hot row timed out while their borrower was silent, though the owner was well.

**Cause:** a late read left its node only if the map had changed. With standbys the hedge hid that.

**Fix:** a read that is a quarter of a second late at a borrower goes to the owner.

**Test:** `ReadTest.aHotRowIsReadFromItsOwnerIfItsBorrowerIsSilentAndTheMapStays`.

**Cost:** an owner that is so slow that its borrowers are late gets those reads too.
