# A real 0 beside a dropped field keeps a dead letter from being resent

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** An event carries a field that the job has dropped, and gives `false` for one that a deploy has added. Its fold throws. `resend` keeps the letter, and asks for a job that declares the dropped field.

**Cause.** It came with the fix for letters that a rename in three steps zeroed. A packed event does not say which fields were given, so `Renaming.mayHaveRobbed` takes a default for an absent value.

**Why that fix stays.** It keeps a letter that could have been resent, where the old rule deleted one whose value was lost.

**What a fix needs.** A letter that was made after the drop can safely be sent, because its event has passed the check for renames. But the catalog does not say since when a field has been dropped, so that needs a new stored format. A letter from before the drop has the same bytes whether its sender gave the default or left the field out, so no rule can judge it. Going by the fields' types would lose values, since the manual asks for a new name when a type changes.

**Test.** `RenamedFieldTest` and `bugs/letters-false-or-zero-blocks-resend`, which are expected to fail.
