# A listing gave two binary keys one name

Found by a model testing the clients.

**Showed:** `%FE%01` and `%FF%01` were both listed as U+FFFD and U+0001.

**Cause:** the key was decoded as UTF-8.

**Fix:** such a key is listed as `key_base64`, as in an export. Reads of several keys and erasures take that form too.

**Tests:** `ExactValuesTest`.
**Cost:** none.
