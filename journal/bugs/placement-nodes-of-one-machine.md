# Two nodes of one machine counted as two machines

Found by a model reading the settings. It is fixed.

**How it would show.** With several nodes on a machine and no `domain`, all three copies of a partition, or most voters, could lie on one machine. `status` said nothing.

**Cause.** `domain` defaulted to the node's id.

**Fix.** It defaults to the advertised host. Domains are a preference of the placement, so a cluster with too few machines still serves, and `status` has a note that says what a lost machine costs. A fault would have stopped the rolling restarts of clusters that run this way on purpose.

The kernel's boot id would also tell containers of one machine. It was not chosen, because cloned virtual machines can share it, and because an operator could not predict it.

**Later.** The first note counted machines, and the manual said that three or four keep the data through the loss of any two. A model testing that ran five nodes as 3+1+1, and lost the cluster with the first machine's disks.
The claim was wrong for 2+2+1 too: one copy of each partition survives two machines, but the control log needs three of its five disks. The note is now worked out from where the voters and copies are.
Five nodes leave no choice of voters. With more nodes, two voters of one named domain could needlessly share a host, and are now moved apart. Copies are still spread by domain alone, which is enough with three domains.

**Tests.** `SettingsTest.nodesOfOneMachineShare…`, `MachinesTest` and `VoterSpreadTest`.
