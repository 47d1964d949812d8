# The first listing after a restore was empty

Found by a model testing the clients.

**Showed:** the first listing or `SCAN` after a restore gave no rows, and no cursor.

**Cause:** the table was looked up, and the filter made, before the map was fetched.

**Fix:** each page looks its table up in a current map that is no older than the listing's epoch, and so does a snapshot. The ports fetch the map before they make the filter. Released clients are refused the old number.

**Tests:** `OldMapTest`, `CurrentJobTest`.

**Cost:** one more request for the map with each page, or two through a port.
