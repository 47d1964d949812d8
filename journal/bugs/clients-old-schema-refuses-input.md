# After a deploy, a port went on refusing valid input

Found by a model testing the clients.

**Showed:** a port that only took writes gave 400 for a new field and a new choice, with no end.

**Cause:** it judged input by its cached catalog, and fetched another only for an unknown name.

**Fix:** whatever a call or a port finds invalid is judged again by a map that was fetched after it began, from a node that vouches. If there is none, the answer is "unavailable". A cut-off node calls nothing invalid either.
A Java program that packs events itself still calls `refresh()` to see new fields.

**Tests:** `OldMapTest`, `CurrentAnswersTest`.

**Cost:** invalid input costs a request for the map, and an invalid update is refused up to about 0.15 s later. A post's body is kept until its answer, beside the packed events.
