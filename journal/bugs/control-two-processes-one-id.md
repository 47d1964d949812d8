# A second process with a node's id waited, and then took its place

Found by reading, and then shown on real processes.

**Showed:** a node was started with a running node's id and an empty folder. It said only that it reached no controller. When the first node restarted, the second was admitted in its place, and after a restart of all they changed places again.
No row was lost under load, but each change is a lost disk that nobody knows of.

**Cause:** the controller ignored a process whose name was a member's, since that may be the same node at a new address.

**Fix:** if the member is still heard three seconds after such a process began to ask, the process is told which address has its id, and stops.

**Test:** `NamesakeTest`. **Cost:** none.
