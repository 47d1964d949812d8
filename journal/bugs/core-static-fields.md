# A refused deploy changed the running job's static fields

Found by a model testing the core.

**Showed:** a job kept a parameter in a static field. A deploy with a misspelt parameter was refused, and a fifth of the rows got the refused value.

**Cause:** `JarLoader` kept one class loader for each jar, so the controller ran `define` on the classes that were running.

**First fix, undone:** a loader for every instance of a job. A model attacking it found two jobs that follow the manual and broke:
[one with a native library](engine-native-library-loads-once.md), and [one with a large constant](engine-static-model-per-version.md).

**Fix:** a jar's versions share its classes, unless its definition assigns a static field. `StaticWrites` finds that in the bytecode, by following the calls from the constructor and `define` within the job's package.

`StaticObjects` also finds a method among those that takes an object from a static field and changes one of that type: by a store into an array, an assignment to a field, or a call with arguments whose result is not used. Loggers do not count.

Left, since no loader suits both kinds: a change that is made only in a lambda, in another package or by a method that is handed the object, and a jar with native methods. The manual says that a fold may depend on no such field.
To check every deploy in a loader of its own was rejected on paper. The controller would need room for a large constant twice, and an accepted deploy would still change the version before it.

**Test:** `StaticFieldsTest`, in which the case of the lambda is expected to fail. **Cost:** such a job's code starts cold after each deploy.

**Since 0.7.0:** Each version now has its own class loader, and the analysis is deleted. See [deploys and imports](../deploys-and-imports.md).
