# After a deploy raised a lower bound, a true resend got 400

Found by a model attacking the fixes to resends.

**Showed:** a post got 200. After a deploy that raised a field's lower bound, the same post got 400, which says that nothing was applied. A port that had done nothing but take posts went on answering 200 for events below the bound, which became dead letters.

**Cause:** a port judged every event by the rules that it knew, before it looked at the stream. It learnt of a deploy only from reads and refusals.

**Fix:** if a post breaks only a lower bound or lacks a key, the port asks where the stream stands, and holds just the events from there on to those rules. Before it packs a post, it fetches the catalog if its node has a newer one.

`ingest` and `EventBatch` still refuse such an event, before anything is sent.

**Test:** `ResendPropertyTest`. **Cost:** such a post waits about an epoch for its 400.
