# A field that was added to a copy made a change for each row

Found by a model testing the fixes to feeds.

**How it showed.** A follower began to copy `reason`, and named it in `after`. Its stage counted every change with `banned` set, so 100 bans became 200 strikes.

**Cause.** The deploy loads the copy again, and the load took each row's new field from its default to its value.

**Fix.** While such a load runs, the new fields count as having had their values before (`CopyNews`). A feed's position says by which declaration the copy was last loaded, and the catalog keeps the former declarations. So the rule also holds if the load is cut short, or a second deploy comes first.
A job that names one more field of its own table gets no changes for the existing values either. A total of `after` less `before` therefore lacks those values, and needs a new copy. Marking each event was rejected, since the source of every existing copy would have needed another field.

**Cost.** One more wait for a commit at the end of a load. Format 7 has `Feeds.formerCopies` and `FeedPosition.replaces`.

**Elsewhere.** A copy of a copy could be loaded from a snapshot that was itself half loaded. The loader now waits for a whole one.

**Test.** `FeedGateTest.aFieldThatACopyGainsChangesOnlyAfterItsLoad`.
