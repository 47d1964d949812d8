# A resend removed letters that it never sent

Found by a model testing the operator's tools.

**Showed:** after an interrupted resend and an erasure, or after an import, letters were gone and not applied.

**Cause:** a letter's offset was its rank among the letters of its epoch, so any delete or import shifted the others.

**Fix:** the letter itself is sent, as a `Resent`, and the epoch that applies its record removes it. All runs share one stream, and send one batch at a time that cannot be cut, so of two rival batches one is refused whole.
Marking letters before sending them would have taken two updates for each, and a new field.
Imported letters that are no newer than the last resend are kept and named. So are those that an earlier release's resend left half way, since nothing shows which of them it applied.

**Tests:** `DeadLetterTest`, `ResendCommandTest`. `RowCommandsTest` expected a second import of sent letters to be removed unsent, which was this bug; it now expects the refusal.
**Cost:** a resend sends 4 MiB or 16,384 letters an epoch at most, and scans the letters twice.
