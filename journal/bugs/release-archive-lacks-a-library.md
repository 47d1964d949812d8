# No job could be built from the release archive

Found by a model that ran the manual's examples from the archive. No release had the bug.

**Showed:** `mvn package` failed in the examples, since `tidetable-backup` could not be resolved.

**Cause:** the archive's Maven repository came from a list of modules, and the test kit had gained a dependency that the list lacked. CI built the examples only within the checkout, where every module is found.

**Fix:** the list names the modules to leave out, so a new module is included by default.

**Test:** `cli/src/assembly/check-archive`, which CI runs last. It builds and tests an example with no Tidetable library but the archive's.
