# A deploy that a link held up undid the rollback after it

Found by a model testing the operator's tools.

**Showed:** a deploy's first try stalled, and its second succeeded through another node. After a rollback the link delivered the first, and the bad job ran again.

**Cause:** admin calls were tried again, but had no identity, so the controller carried out each try that arrived.

**Fix:** a call first takes a numbered ticket from the controller, and all its tries carry it. The controller answers a repeat without acting, and refuses a ticket that is older than the last one used on the same subject: the job, or one node's drain.
Another controller refuses the ticket altogether. Released clients take no ticket, and can still meet this.

**Tests:** `CurrentJobTest`.

**Cost:** one more round trip. A call whose try was lost with the controller ends as unknown, where it was simply made again. Of two deploys that overlap, the one that began first is refused if it arrives last.
