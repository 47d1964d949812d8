# Parameters carry over

A deploy without `--param`, as the runbook had it, turned Kafka off while status stayed healthy.

The merge is done by the controller, not by the command. So it holds for Java programs too, old ones included, two deploys cannot undo each other's
change, and secrets need not travel to the operator and back. `Request.Deploy` keeps its shape, and `DeployDropping` is new.

A jar that does not ask for a running parameter is refused, with the names that carried over. To drop those unasked would make a rollback simpler,
but the next deploy would then run with defaults in silence, which is the same fault again.

Status needed a way to say "this may be a mistake" for Kafka fields that arrive and are not read. As a problem it would have made a sound cluster with a shared
topic unhealthy for good, and a rolling restart waits for health. `Status` cannot gain a field without breaking released clients. So such lines start with `note: `, and
do not count against health.
