# A cut-off node's old jar was deployed again, and backed up

Found by a model testing the edges between features.

**Showed:** with one node cut off, `job deploy --param` put the jar before the last deploy back, and `backup` saved it.

**Cause:** any node answered a request for the job from its own state.

**Fix:** a node gives the job only while it vouches, and a deploy is answered only once every node has confirmed it or has stopped vouching. A change of parameters [sends no jar](edges-param-deploy-reverts-jar.md).

**Tests:** `CurrentJobTest`.

**Cost:** `job show` needs a quorum. An admin call's answer waits up to 0.7 s for a node that has just fallen silent.
