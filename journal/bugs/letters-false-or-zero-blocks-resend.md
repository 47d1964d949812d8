# A real 0 beside a dropped field keeps a dead letter from being resent

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** An event carries a field that the job has dropped, and gives `false` for one that a deploy has added. Its fold throws. `resend` keeps the letter, and asks for a job that declares the dropped field.

**Cause.** It came with the fix for letters that a rename in three steps zeroed. A packed event does not say which fields were given, so `Renaming.mayHaveRobbed` takes a default for an absent value.

**Why that fix stays.** It keeps a letter that could have been resent, where the old rule deleted one whose value was lost.

**Test.** `bugs/letters-false-or-zero-blocks-resend`, which is expected to fail.
