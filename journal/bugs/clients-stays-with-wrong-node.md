# A client stayed with the wrong node, and tried only a name's first address

Found by a model testing deployments.

**Showed:** Two nodes restarted on each other's IP addresses, and a Java client reconnected before its name service had the change. Their updates then failed for good. Also, a name with two addresses was unreachable if the first refused connections.

**Cause:** A link looked its name up once, and took the first address. A link that worked was never made again.

**Fix:** When a node says that it is not the owner, the link looks its name up again, at most once a second. It closes if the name no longer has its address. A link that never got an answer is followed by one to the name's next address.

**Cost:** A look-up a second on another thread, while a node refuses requests as not its own.

**Test:** `LinksTest`.
