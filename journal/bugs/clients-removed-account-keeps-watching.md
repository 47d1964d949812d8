# An HTTP watch outlived its account

Found by a model testing the clients.

**Showed:** 11 of 30 open watches gave a value that was written 20 s after all nodes had begun to answer 401. A read whose body came after the removal was answered too.

**Cause:** `Accounts` had two ways to log in, and only one registered the connection to be closed. The HTTP port used the other. A node reads its own rows without a further check of rights.

**Fix:** The way without a connection is deleted. So every connection that has used a login is closed when the account, that secret or a right goes. That covers watches, pushed outputs and slow bodies.

**Cost:** A lookup in a set for each request. A proxy's connection that carries several accounts is closed if any of them changes, and its requests in flight then have no answer.

**Test:** `EveryRouteTest` and `EveryCommandTest`, `aRevocationEndsEveryConnectionThatHasUsedTheLogin`.
