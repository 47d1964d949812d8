# An event that no window covered made a row of zeros

Found by a model testing jobs.

**How it showed.** An event from an hour before the window, for a key without panes, made a row, and `changes()` reported it as new.

**Cause.** Without panes the key's clock counted as 0, so the cells were kept. The next firing dropped them, and wrote its zeros all the same.

**Fix.** Such an event is now [a dead letter](admitted-window-drops-late-events-unseen.md), and never reaches the panes. So it cannot bring back a deleted row or renew a TTL either.

**Cost.** None beyond that fix's.

**Test.** `WindowRulesTest.anEventWhoseStepHasLeftIsADeadLetterAndMakesNoRowAlsoWhenItIsSentAgain`.
