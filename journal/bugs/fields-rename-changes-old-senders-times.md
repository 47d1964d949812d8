# A rename changed an unchanged sender's times

Found by a model that wrote jobs from the manual.

**Shows:** after `created_s` became `banned_at`, a sender's ISO time gave a number 1,000 times larger, while its plain numbers stayed in seconds. After `expires_at` became `ban_until`, its times were refused.

**Cause:** a former name is read as its successor, whose name gives the unit.

**Fix:** `RenamedUnits` refuses a deploy that renames a number to a name with another unit. It does so if the old name speaks of time, or the source reads Kafka, whose schemas can call any field a time. A former name that speaks of time goes on taking times.

**Rejected:** reading each name by its own unit. One field would then hold seconds from old senders and milliseconds from new ones, and an alias that was never a field would change its values at the upgrade. A rollback is not checked, since it must be able to undo a rename that 0.9.0 let through.

**Left as it was:** a schema's date stays a count of days only under a name without a time word, so a rename from `due` to `due_at` turns days into milliseconds for all senders alike.

**Tests:** `FormerNamesTest.aRenameToAnotherUnitIsRefused`, `NameRuleTest.aFormerNameThatSaysTimeGoesOnTakingTimes`.
