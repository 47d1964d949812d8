# A refused deploy changed the running job's static fields

Found by a model testing the core.

**Showed:** a job kept a parameter in a static field. A deploy with a misspelt parameter was refused, and a fifth of the rows got the refused value.

**Cause:** `JarLoader` kept one class loader for each jar, so the controller ran `define` on the classes that were running.

**First fix, undone:** a loader for every instance of a job. A model attacking it found two jobs that follow the manual and broke:
[one with a native library](engine-native-library-loads-once.md), and [one with a large constant](engine-static-model-per-version.md).

**Fix:** a jar's versions share its classes, unless its definition assigns a static field. `StaticWrites` finds that in the bytecode, by following the calls from the constructor and `define` within the job's package.

Left, since no loader suits both kinds: a `define` that changes an object in a `static final` field, or assigns a field only in a lambda or another package, and a jar with native methods. The manual says that a fold may depend on no such field.

**Test:** `StaticFieldsTest`, in which the case of the object is expected to fail. **Cost:** such a job's code starts cold after each deploy.
