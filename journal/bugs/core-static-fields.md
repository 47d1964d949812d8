# A refused deploy changed the running job's static fields

Found by a model testing the core.

**Showed:** a job kept a parameter in a static field. A deploy with a misspelt parameter was refused, and a fifth of the rows got the refused value.

**Cause:** `JarLoader` kept one class loader for each jar, so the controller ran `define` on the classes that were running.

**Fix:** each instance of a job has its own loader, and only the unpacked files are shared. A loader for each jar and set of parameters would still have run `define` twice on one class.

**Test:** `StaticFieldsTest`. **Cost:** the job's code starts cold after a change of parameters, a rollback or a node's restart in its process, as it always did after a new jar. Not measured.
