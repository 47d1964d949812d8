# Retired voters that woke were ended before their votes had moved

Found by a model testing changes of membership.

**How it showed.** Three voters stood still, were retired, and woke. They had few partitions, so they were drained and barred within 5 s, with their votes. The control log refused to go on. Each start of the three let it recover, and barred them again.

**Cause.** `Admissions.retireOrDrain` asked only whether a partition needs the node. A vote moves only after 3 s, and two at a time.

**Fix.** A member is retired only when it is no voter. A retired node that asks to join is not barred while it is a voter and the members lack a majority of the votes. So a cluster that release 0.9.0 left in this state can move the votes once those nodes are started.

**Cost.** If no other node can take the vote, the retired node goes on running, and `status` says that it cannot finish draining.

**Tests.** `RetiredAliveTest.votersAreRetiredOnlyOnceTheirVotesHaveMoved`, and the mutant `retire-a-live-voter`. The second rule has no test of its own, because the simulator's control group never recovers through a retired voter.
