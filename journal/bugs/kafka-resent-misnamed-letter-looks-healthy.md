# kafka-resent-misnamed-letter-looks-healthy (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/kafka-resent-misnamed-letter-looks-healthy) shows it.

**Kind:** a broken promise of `status`. The record is not lost, but nothing says that it still waits.

**Promise:** "`status` is unhealthy while such letters exist", of records that look misnamed (kafka.md).

**Trigger:** a record first becomes a letter for another cause, here a schema id that the registry lacked. The operator mends that and resends it, and it fails again as misnamed. In `--control` its first letter is a misnamed one.

**Got:** `resend` says "sent 1 dead letters again", the record is not applied, and `status` stays healthy. A JSON record with a wrong type and a misnamed field did the same.

**How often:** 3 of 3 runs. `tidetable dev`, default settings.

**Cause (read):** `MisnamedLetters.check` (`MisnamedLetters.java:86`) searches only when reading starts, when its own reader has made such a letter, or when the letter that it knew has gone. `resend` decodes in the command, so no reader hears of its letters.

**Elsewhere (read):** imported letters, and those of a topic that the source no longer reads.
