# A disk that failed only its journal stopped all epochs after a restart of all

Found by a model testing disks and restarts.

**How it showed.** Writes to one node's journal files failed, and all its other writes worked. The node restarted every few seconds and was admitted as fit each time. No epoch committed.

**Cause.** Only failed trial writes sidelined a node for its disk, and those go to files of their own. After a restart of all, the node got its places back, failed to write the new segment, and ended, so the terms were never activated.

**Fix.** The storage notes the failure that ends an incarnation in the `DamageLog`, which outlives it. The next incarnation joins as one whose disk fails. So it gives its log tails, is sidelined, and gets no places until its probation is over. Status shows the latest failure for an hour.

**Other ways.** A trial write to the journal's own files would end the incarnation when it failed, and the node could then not give its tails.

**Tests.** `RestartOfAllTest.oneWhoseJournalCannotBeWrittenGivesItsTailsAndIsSidelined`. The simulator has a new fault, which fails the writes to one kind of file.

**Cost.** One failed read, write or sync keeps a node out for 12 s. While only some files fail, each return costs one aborted epoch, and the time between returns doubles up to six minutes.
