# A backfill skipped most of a window's past figures

Found by a model trying the product as a new user.

**How it showed.** Six hours had 1 to 6 plays. Posted hour by hour, the table's changes gave all six figures. From `ingest` they gave 5 and 6.

**Cause.** A key's timer fired once in an epoch, for the clock's present time, however many steps had passed. A pause or an outage did the same in batch time. Even live, a step's last events were in no figure if they came in the epoch that ended the step.

**Fix.** If changes, a history or a copy take one of the window's fields, a key's timer fires for each time at which its values change. In event time the `Sequencer` runs those firings in turn with the key's waiting cells. The stage that writes the fields then keeps its records' order. A window that nothing watches still goes straight to the present.

**Cost.** A watched window's backfill pays for each step, as the live day did. [The design page](../windows-that-run-late.md) has the figures, and what still differs from a live day.

**Test.** `LateWorkPropertyTest` compares each window's changes with a naive count.
