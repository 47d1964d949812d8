# A window dropped late events, and nothing said so

Found by a model testing what the manual admitted.

**How it showed.** The producer of one of two Kafka partitions stalled for 35 s. Of its 50 plays, 20 to 23 were in no figure of a tumbling window. There was no dead letter, and `status` was healthy.

**Cause.** The window's first stage left out the cells of steps that had left the window, and reported success. For a key without panes it kept them, and the next firing dropped them. The alarm for a passed partition needs dead letters.

**Fix.** The first stage runs before the epoch's watermark is known, so it now takes only the cells that the key's row proves not to be late (`PaneRow.firstTimelyStep`). The others go to the stage in which crowded keys' cells wait. That stage knows the watermark, and makes a dead letter of a step that has left the window. A resent letter is judged again. [The design page](../windows-that-run-late.md) has the other options.

**Cost.** The first record of a key without panes passes three more folds. The design page has the figures. One letter stands for all of a key's events of one step and one sender's batch, and holds their cells and not the events.

**Elsewhere.** `accept=late`, a stream that breaks its lateness, and a key whose panes are ahead of a watermark that was set back all take the same way. Waiting cells are now common, so a delete by an update also removes them, and dropping a window needs no second flag for them.

**Test.** `WindowRulesTest.anEventWhoseStepHasLeftIsADeadLetterAndMakesNoRowAlsoWhenItIsSentAgain`. `WindowsTest.everyEpochHasTheEventsOfItsSteps` counts the letters against a naive twin.
