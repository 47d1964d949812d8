# admitted-resend-undoes-newer-event (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/admitted-resend-undoes-newer-event) shows it.

**Wrong answer.** A plain `dead-letters resend` turns a cancelled order back into a packed one. It exits with 0, and gives no warning.

**Promise:** README, "None is known"; writing-a-job.md, an ordered stage gets a stream's events "by its offset". dead-letters.md says in bold that letters come after later events, but guards only changes, feeds and undecoded Kafka records with `--out-of-order`.

**Trigger:** default settings. A fold throws on `packed`, `cancelled` follows, and the job is fixed. The control has no later event.

**Seen:** in 2 of 2 runs.

**Cause (read):** `LetterOrder.doubt` has no doubt about an ordinary event's letter (tools/deadletter/LetterOrder.java:21-26), whether or not its row has been written since.

**Same mistake (read):** late records in event time.
