# `erase` and `get --sync` failed under overload

Found by a model testing the core; the journal admitted it.

**Showed:** with a hundred senders, both ended after 10 s and blamed a node that was answering.

**Cause:** a sync waits for all input that has arrived, acknowledged or not. Only exports and backups fell back on counting two commits.

**Fix:** every sync that is unanswered after four intervals also counts two commits, and takes the first answer. That covers `follow --until-now`, an output's `from=now` and `restore`. The session's timeout still holds.

**Test:** `SyncTest`.

**Cost:** a slow sync asks every node for its epoch.

**Still open:** the one run of the original case after this change failed again for both commands. The machine was overloaded, and epochs took 4 to 26 s, so two of them did not fit into the timeout of 10 s. An export outlasts that, since each of its steps has its own timeout. The message still blames a node. The script is [bugs/core-erase-fails-under-overload](../../bugs/core-erase-fails-under-overload/run).
