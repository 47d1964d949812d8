# Two nodes of one machine counted as two machines

Found by a model reading the settings. It is fixed.

**How it would show.** With several nodes on a machine and no `domain`, all three copies of a partition, or most voters, could lie on one machine. `status` said nothing.

**Cause.** `domain` defaulted to the node's id.

**Fix.** It defaults to the advertised host. Domains are a preference of the placement, so a cluster with too few machines still serves, and `status` has a note that says what a lost machine costs. A fault would have stopped the rolling restarts of clusters that run this way on purpose.

The kernel's boot id would also tell containers of one machine. It was not chosen, because cloned virtual machines can share it, and because an operator could not predict it.

**Tests.** `SettingsTest.nodesOfOneMachineShare…` and `MachinesTest`.
