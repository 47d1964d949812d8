# An overlay read altered a string that is not UTF-8

Found by a model testing the clients.

**Showed:** a session updated one field, and `withOverlay()` gave another field's bytes `61 ff fe` with replacement characters, or refused the read as too long.

**Cause:** `Overlay` decoded strings, and packed them again. A listing's filter compared decoded strings too.

**Fix:** both use the bytes.

**Test:** `BinaryStringsTest`. **Cost:** none.
