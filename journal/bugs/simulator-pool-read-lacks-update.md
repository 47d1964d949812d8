# In one simulator seed, a pool's read lacks its acknowledged update

Found by a model running the simulator. Open: it has been neither traced nor tried on real processes.

**Shows:** `simulator/simulate replay 658` failed with "a pool read epoch 24, which lacks its acknowledged Update" of epoch 26. The other seeds from 0 to 1,499 passed. That was on 49c5984f, and a change to the code may move the seed.

The check of pools is new, so the fault may be in it or in the product.
