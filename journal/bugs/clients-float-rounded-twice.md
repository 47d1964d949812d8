# A float in an update was rounded twice

Found by a model testing the clients.

**Showed:** a row's own value 7.038531e-26 failed a condition.

**Cause:** the text was read as a double, and then narrowed.

**Fix:** it is read as a float, in JSON and in text.

**Tests:** `ExactValuesTest`.
**Cost:** such text is parsed twice.
