# A real 0 beside a dropped field keeps a dead letter from being resent

Found by a model testing the fixes of 0.8.0.

**How it shows.** An event carries a field that the job has dropped, and gives `false` for one that a deploy has added. Its fold throws. `resend` keeps the letter, and asks for a job that declares the dropped field.

**Cause.** It came with the fix for letters that a rename in three steps zeroed. A packed event does not say which fields were given, so `Renaming.mayHaveRobbed` takes a default for an absent value.

**Fix.** [Declared field names](../declared-field-names.md). The deploy that drops the field says that it is unrelated, and no letter is held back for it. A letter with a renamed field is resent with its value.

**Test.** `RenamedFieldTest.aLetterThatWasMadeAfterTheDrop…`, which was expected to fail in 0.8.0.
