# A cut-off node acknowledged writes through its ports

Found by a model testing the core.

**Showed:** a node that had lost the voters' majority, but still reached a row's owner, gave 200 for updates three seconds after the cut.

**Cause:** only the row's owner looked at its lease. The ports passed writes on as any client does.

**Fix:** the ports' client sends no update or batch while its own node has no lease (`HomeNode.cutOffFor`). For the first two seconds the write waits, since a controller may be being elected. After that it is refused at once.

**Tests:** `CurrentAnswersTest`.

**Cost:** a node that has lost only its link to the controller takes no writes at its ports. Its `/readyz` was 503 already.
