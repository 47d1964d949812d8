# Each change of a parameter added a copy of the job's constants, until the heap was full

Found by a model attacking the first fix of [static fields](core-static-fields.md). No release had it.

**Cause:** that fix gave each version its own classes, and versions stay loaded until checkpoints cover their lineage.

**Fix:** versions share their classes again, unless the definition assigns a static field. Unloading old versions would not do, since a restart needs them all at once. **Test:** `StaticFieldsTest`.

**Since 0.7.0:** Replaced versions are now unloaded when the heap is short. See [deploys and imports](../deploys-and-imports.md).
