# The lead wandered among fenced voters

Found by the simulator, with seed 1791. It was then hidden by letting the simulator's handovers always succeed after its faults had healed.

**How it showed.** With most voters fenced, the controller changed every few seconds, and no fenced node ever returned.

**Cause.** A fenced controller hands the lead over after 3 s. If the chosen voter does not answer in time, another fenced one can win. Each new controller starts every fenced node's 12 s of probation again.

**Fix.** An unfit controller whose predecessor is unfit too keeps the lead for 15 s, so that probation can end. The simulator's handovers go to any voter again.

**Cost.** After a handover that fails, a slow node stays the controller for 15 s instead of 3 s.

**Test.** `FencedVotersTest`, in which every handover misses.
