# A node was called down while a named job kept copies there

Found by a model testing changes of membership.

**How it showed.** One bad sector kept a node out of `main`, while its named job went on. `status` was healthy, and called the node down. Switching it off was an unannounced loss, and two more failures lost the job's rows.

**Cause.** The joint status looked for nodes that are up in `main` and missing in a job, and never for the reverse.

**Fix.** A node that any job still uses is shown in the state that it has there, and `status` has a fault that names it. So `tidetable_healthy` is 0, no restart is allowed, and `retire` refuses the node. See [who decides that a machine is needed](../who-needs-a-machine.md).

Ending the job's process when `main` is out was rejected. A named job is meant to go on while `main` has no quorum, and three such nodes would have lost their copies together.

**Cost.** The cluster stays unhealthy until an operator stops or mends that node.

**Test.** `NodeNeedsTest.aNodeThatOnlyMainHasLostIsNeitherDownNorHealthy`.
