# A large jar with a new copy stopped updates for a minute

Found by a model testing the fixes of 0.8.0. Two of those fixes caused it together, so 0.7.0 does not have it.

**How it showed.** A jar of 12 MiB added a `copyOf`. `job deploy` gave up after 60 s, and for 55 s of that a table whose changes the job takes refused all updates.

**Cause.** Such a deploy closes those tables for one epoch, so that the old job applies their last updates. The controller did that before each 64 KiB part of [the jar](history-large-jar-on-slow-links-stops-cluster.md).

**Fix.** The controller stages the whole jar first, and closes the tables once. That deploy now takes 11 s, on eight idle cores. **Cost:** none.

**Test.** `LargeJarWithCopyTest`, which fails without the fix.
