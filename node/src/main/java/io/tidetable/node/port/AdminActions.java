package io.tidetable.node.port;

import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobChange;
import java.util.stream.Collectors;

/** Admin requests in words for the log. A job's parameter values stay out, since they may be secrets. */
final class AdminActions {
    private static final int MAX_LOGGED_DUTIES = 20;

    private AdminActions() {}

    static String describe(AdminRequest request) {
        return switch (request) {
            case AdminRequest.Deploy deploy -> describe(deploy.deployment());
            case AdminRequest.RestoreJob _ -> "replace the job and the tables with a backup's";
            case AdminRequest.DropTable drop -> "drop table " + printable(drop.table());
            case AdminRequest.Drain drain -> (drain.draining() ? "drain " : "undrain ") + printable(drain.node());
            case AdminRequest.HandOver handOver -> "hand over the partitions of " + printable(handOver.node());
            case AdminRequest.Retire retire -> "retire " + printable(retire.node());
            case AdminRequest.FinalizeUpgrade _ -> "finalize the upgrade";
            case AdminRequest.AcceptClock _ -> "accept the clocks";
            case AdminRequest.AcceptReplay _ -> "accept replayed state";
            case AdminRequest.Purge purge -> "remove the history up to epoch " + purge.epoch() + ", for an erasure";
            case AdminRequest.RecordErasure record ->
                "record what erasure " + record.erasure().number() + " waits for";
            case AdminRequest.GetKeyFields _ -> "fetch the fields that hold keys, for an erasure";
            case AdminRequest.GetJob _ -> "fetch the job";
            case AdminRequest.RollBack back -> back.undo() ? "undo the job's rollback" : "roll the job back";
            case AdminRequest.Pause pause when pause.updates() -> "pause the job and its updates";
            case AdminRequest.Pause pause -> pause.paused() ? "pause the job" : "resume the job";
            case AdminRequest.AddJob add -> "add job " + printable(add.job().name());
            case AdminRequest.StartWithout start -> "start job number " + start.job() + " without some nodes";
            case AdminRequest.ChangeJob(long _, JobChange change) ->
                switch (change) {
                            case JobChange.Claim _ -> "claim names for";
                            case JobChange.Resize _ -> "resize";
                            case JobChange.Remove _ -> "remove";
                        }
                        + " job number " + change.job();
            case AdminRequest.RecordJointErasure record ->
                "record the parts of erasure " + record.erasure().number();
        };
    }

    private static String describe(Deployment deployment) {
        String action = deployment.keepsJar()
                ? "change the job's parameters"
                : "deploy a jar of " + deployment.job().jar().length + " bytes";
        return deployment.droppedDuties().stream()
                .limit(MAX_LOGGED_DUTIES)
                .map(duty -> ", and drop " + printable(duty.toString()))
                .collect(Collectors.joining("", action, ""));
    }

    static String describe(Request.Produce batch, String source) {
        return "%s stream '%s' of source '%s'"
                .formatted(batch.closes() ? "close" : "send to", printable(batch.stream()), printable(source));
    }

    /** A caller's text must not forge a line of the log. */
    private static String printable(String text) {
        return text.substring(0, Math.min(text.length(), 64)).replaceAll("[^\\w.:*-]", "?");
    }
}
