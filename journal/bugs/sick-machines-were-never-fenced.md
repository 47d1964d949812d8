# Sick machines were never fenced

Found by a model that stressed real processes.

**Showed:** A controller with slow links, a node that lost packets, a stuttering disk and one slow link each spoiled the service for as long as they lasted. `status` was healthy.

**Cause and fix:** See [judging a machine by the harm that it does](../judging-by-harm.md).

**Test:** `SickMachinesTest`, and `bench/weather lossy-node stuttering-disk dead-link`.
