# A letter lost its value after a rename in two steps

Found by a model testing the operator's tools.

**Shows:** a `job.schema` gains `amount` in one deploy, and loses `cents` in the next. `resend` applied an older letter with 0, and removed it.

**Cause:** the letter's source is widened in place, so the letter seemed to have had both fields.

**Fix:** `Conversion` counts the fields that the packed record has. A letter from between the two deploys still goes through.

**Left as it was:** a job that declares both fields gets the older letter with the new field's default. Only the job knows which of them it reads.

**Test:** `ResentStageLetterTest.aLetterStaysIfItsFieldWasRenamedInTwoSteps`.
