# Planned work makes reads stale, and overload passes over healthy nodes (open)

Found in [the failure scenarios](../../docs/failure-scenarios.md) and [on a fleet](../fleet.md).

**Shows:** with no fault, 44% of reads were marked stale while nodes were added and drained, and 23% beside the scans of an export. Under overload, healthy nodes were passed over for stalled links, which added load.

**Cause:** not traced. The likely one is that moves and scans do not yield to epochs, and that a swamped node looks like a failing one.

**Fix:** not attempted.

**Test:** none is expected to fail for it yet. The scenarios measure the share of stale reads.
