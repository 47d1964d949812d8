# One binary Kafka key made a backup impossible to restore

Found by a model testing the operator's tools.

**Showed:** `backup` exited with 0, and `restore` refused a line whose string had outgrown its field. Where the field had room, the bytes changed in silence.

**Cause:** nothing holds a string field to UTF-8, and JSON was written with U+FFFD, three bytes, for each bad byte.

**Fix:** such a string is `{"base64": …}` wherever a row is JSON, and is read back from that form. The Redis port and `Row.getBytes` give its bytes. Backups have format 3.
In an older backup the bytes are lost, so a string that no longer fits gets a question mark for each, with a remark.
Refusing such strings on the way in was no way out: rows already hold them, and the Kafka page offers them.

**Tests:** `RestorePropertyTest`, `ExactValuesTest`, `BackupDamageTest`.
**Cost:** a reader that expects a JSON string meets an object for such a value. Strings that are not plain ASCII are checked once more when written as JSON.
