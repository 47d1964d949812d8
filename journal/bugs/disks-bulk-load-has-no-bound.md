# A bulk load could fill the disks

Found by a model running `scenario dead-wide-node`, which had taken 70 GB before its rows were loaded.

**Showed:** with 200,000 rows of 4 KB, three copies took 2.4 GB. The load first wrote 2.3 GB of lineage, and checkpoints began only at its end. The disks held 3.9 GB at most.
The repair after the death took 3.8 GB, since old bases stay until new ones are whole. So the manual's "at least 35 GB" counted only the three copies. Timetable D's 50 GB is about 2.4 times its three copies, which the manual's rule allows.

**Cause:** nothing tied bulk input to checkpoints, so lineage grew for as long as a load outran `bulk-rate`. Also, a table that only grew got a new base each time that its deltas reached two thirds of the old one.

**Fix:** a node reports when its lineage reaches three times `lineage-size`, including what unfinished checkpoints cover. It then writes at the full pace, and `BulkGate` keeps bulk input at its senders.
One batch a stream still passes every ten seconds, or senders would give up. `ReplayDebt` counts a delta's new rows as part of the base. The scenario now loads with a small `lineage-size`.

**Rejected:** leaving bulk ranges out of epochs makes reads stale. The smallest share is still a batch an epoch, which is no bound. Live input is not held back, since that would make reads stale.

**Cost:** a long load runs at the pace of its checkpoints.

**Test:** `DiskUseOfBulkInputTest`.
