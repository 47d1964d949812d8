# A stopping node said that it was ready

Found by a model testing deployments.

**Showed:** After SIGTERM, `/readyz` gave 200 until the port closed, so a load balancer sent posts that failed.

**Cause:** The probe did not know of the stop.

**Fix:** The probe fails from SIGTERM on, and the node serves for five seconds more at least, within `handover-limit`.

**Cost:** A stop whose handover is quick takes five seconds. A balancer that needs longer to notice still sends requests to a closed port.

**Test:** `GatewayOnClusterTest.aStoppingNodeFailsItsProbeWhileItStillServes…`.
