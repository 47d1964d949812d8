# A returning node stalls input in a cluster with very many streams (open)

Found by [measuring idle streams](../idle-streams.md#what-it-gained).

**Shows:** with 800,000 idle streams, two of five returns of a killed controller left 2.1 and 5.1 s without a commit. With no streams the longest wait was 0.4 s. Nothing is lost.

**Cause, inferred from one collector's log:** sending the control state to the returning node fills the controller's heap, and the heap's guard holds input back.

**Next:** keep idle streams as packed bytes, and send the state in parts.

**Test:** [bugs/returning-node-stalls-input](../../bugs/returning-node-stalls-input/run), which is expected to fail. It follows the program that took those figures, and has not itself been run at full size.
