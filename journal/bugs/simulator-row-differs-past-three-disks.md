# In some simulator seeds, a row differed from the model's (the model was wrong)

Found by a model running the simulator.

**Showed:** on aeac93b4, seeds 2082 and 3162 failed `P3Whole`, as did about one seed in 1,500 after them. The chain of a target differed, and every such run had lost three or more disks.

**Cause:** a combining fold runs once for each key and epoch, and each piece of a stored batch is an epoch. The model learnt from the receipts in a scan which piece had applied an event. A cluster that has lost data refuses the scan, so the model took the whole batch for one epoch. In seed 4523 two transfers a and b gave 31a + b, as two epochs must, and the model expected a + b.

**Fix:** `AppliedPieces` takes each event's piece from the control log. That is stricter than before, since the epoch in a receipt is now checked and no longer believed.

**Test:** the twelve seeds of this kind pass on the unchanged protocol with the new model; 2082 has the same trace hash as before.
