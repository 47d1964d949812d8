# A Java client that could not reach one node failed that node's updates

Found by a model that cut one client machine off from one of six nodes.

**Showed:** 4% of updates failed after 10 s, while `status` was healthy. Reads went to standbys.

**Cause:** The client sent updates only to owners.

**Fix:** The client asks a late owner for its epoch. After a second without any answer, it sends the updates to another node, which passes them on over the links between nodes. That node puts each try's time limit on the owner's clock, so a try that was given up still cannot land later. On seven real nodes no update then failed, and the slowest took 1.3 s.

**Not chosen:** A tunnel through the other node would have served every kind of request. But it would open before the client has logged in, and hide the client's address from the owner.

**Test:** `DetourTest`, `DetoursTest`, and the mutant `keep-a-detours-clock`.
