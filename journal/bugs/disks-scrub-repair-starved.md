# Damage that the scrub had found was never repaired

Found by a model testing disks and restarts.

**How it showed.** With 16,384 partitions, a node's lineage file was deleted. The node logged the damage, status stayed healthy, and nothing was repaired. Two later failures lost acknowledged events.

**Cause.** `CopyAudit` told the controller only when no suspect partition was left, and each pass of the scrub made all of them suspects again before it had got through them.

**Fix.** The audit works in rounds. Nothing is added to a round, and each ends with a report. A beat's work is counted in pieces, so short histories are looked at sixteen times as fast. From the moment that a piece is lost, the node reports a problem until a later look finds its copy and the trio whole. That includes a copy that a planned move still counts on.

**Tests.** `ManyDamagedCopiesTest`.

**Cost.** Status is unhealthy for a moment after damage that turns out to be harmless.
