# A resent change undid a newer one

Found by a model that studied the known wrong answers.

**How it showed.** The change of a ban became a dead letter, and the ban was then lifted. After `dead-letters resend`, the derived row was blocked although the account was not banned.

**Cause.** A row's changes keep their order, and jobs rely on that. A resent change arrives after the later ones.

**Fix.** The engine takes no letter of a step or stage that changes can reach, unless the sender says `--out-of-order`. The engine decides, and not the command, because only the plan knows which stages those are, also for a job that 0.8.0 deployed.

**Options that lost.** Dropping a change whose row has changed since is wrong for a job that adds up differences, which needs every change. Sending it is wrong for a job that copies state. The two look alike from outside, so the user must say which it is.
Sending a change by default if its row has not changed since needs the epoch of each row's last write, which checkpoints do not keep. It would also miss two rows that write to one derived key.

**Later.** A model testing the fix found that a follower of an output of changes still resent them, since a plan knows only its own job. Every followed output now counts as changes.
Asking the upstream how it makes the output lost: the upstream may be down, or may have been deployed anew since it made the record. The price is a flag for followers of plain events.

**Tests.** `DeadLetterTest.aChangeStaysALetterUntilItsOrderIsAccepted`, `.aRecordOfAFollowedOutputStaysALetterUntilItsOrderIsAccepted` and `ResentFiringsTest`.
