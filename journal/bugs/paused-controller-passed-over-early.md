# A controller's short pause could get it passed over

Found by `PassingOverTest.shortPausesAreWaitedOutOnEveryNode`, once another fix had changed its draws.

**Showed:** a controller paused for 550 ms, which every node may. Its successor passed it over 75 ms after it woke.

**Cause:** a new controller takes its predecessor to have been silent for a while, and took 560 of the 700 ms that are allowed. Voters can back an election sooner than that, and the simulator elects sooner still.

**Fix:** it takes 500 ms, the least that voters wait. The test is unchanged.

**Cost:** a controller that stays silent is passed over 60 ms later. Its partitions wait 700 ms from the takeover anyway.
