# A change of parameters undid a deploy that it overlapped

Found by a model testing the edges between features.

**Showed:** a deploy of a new jar and a `job deploy --param` both succeeded, and the old jar ran.

**Cause:** the command fetched the running jar, and sent it back as a deploy of its own.

**Fix:** `ChangeParameters` names no jar. The controller takes the one that runs when it gets to the request.

**Tests:** `CurrentJobTest`.

**Cost:** none. The command no longer moves the jar twice.
