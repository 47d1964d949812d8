# Without a quorum, `retire` timed out at the silent nodes

Found by a model testing changes of membership.

**How it showed.** With a named job and three silent voters, 13 of 14 calls of `retire` failed, although they named a running node.

**Cause.** The status of a named job fetches the map of `main`. That map came from a node that was cut off, so the client suspected the one node that answered, and turned to the members in its map. Two tries at silent nodes used up the call's time.

**Fix.** Some calls need no quorum: a status, a retirement, and a request for any map. They go to the node that gave the last map, if it is suspected only of being cut off. Requests for a current map still try the others, and the first one that succeeds ends the preference.

**Cost.** For up to 2 s after such a map, a status is that node's own view, even if another node reaches a controller.

**Test.** `CutOffContactTest`. `CutOffOperatorTest` has silent nodes on sockets. It also passed without the fix, because its later tries came back to the named node in time.
