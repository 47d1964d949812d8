# The dashboard showed an old rate

Found by a model testing the status.

**How it showed.** Over a minute after the last event, a new page showed about 1,000 events a second.

**Cause.** The page took an old newest epoch for a difference of clocks.

**Fix.** The status JSON has the node's time, so the page no longer guesses. While batch time is over a minute behind the nodes' clocks, which is a listed problem, the page now shows no epochs.

**Test.** `DashboardTest`.
