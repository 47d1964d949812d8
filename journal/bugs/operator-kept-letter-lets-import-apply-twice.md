# One kept dead letter let imported letters apply twice

Found by a model testing the operator's commands.

**How it showed.** Letters were exported and resent, and the oldest was kept because it no longer fitted. After the export was imported, a second resend applied 100 events again.

**Cause.** A stage's one mark stays behind its oldest kept letter, so nothing recorded that the newer letters were sent.

**Fix.** Before a run sends anything, it records how far it will try, and which imports of letters there have been. After a further import, all letters up to that time are in doubt.
Moving the one mark past kept letters was rejected, since a later job could then not take them without `--stream`.

**Cost.** One more commit for each stage in a resend. After an import, kept letters need `--stream` too.

**Elsewhere.** A resend that was killed left the same hole, and the early record closes it.

**Test.** `KeptLettersTest`.
