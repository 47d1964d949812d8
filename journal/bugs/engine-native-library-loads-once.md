# A job with a native library made a dead letter of every event after a change of parameters

Found by a model attacking the first fix of [static fields](core-static-fields.md). No release had it.

**Cause:** that fix gave each version its own class loader, and the JVM gives a native library to one loader only.

**Fix:** a jar with native methods keeps one loader, as before. **Test:** `StaticFieldsTest`.

**Since 0.7.0:** Each loader now gets its own copy of the library. See [deploys and imports](../deploys-and-imports.md).
