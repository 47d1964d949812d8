# In two simulator seeds, a row differs from the model's (open)

Found by a model running the simulator. It has been neither traced nor tried on real processes.

**Shows:** on aeac93b4, `simulator/simulate replay 2082` and `3162` fail `P3Whole`. One field of `t2` at epoch 20, and of `t3` at epoch 22, is not the model's. The other seeds from 0 to 3,999 passed. A change to the code may move the seeds.

**Cause:** not known. Both seeds empty three or more disks at once, which is past the promise of P1, but must still give no wrong answer. The reads were made before the last disks were lost, and some writes never get an answer in such a run. So the fault may be in the model, which has lately learnt of stored batches, or in the product.

**Test:** none is expected to fail for it yet.
