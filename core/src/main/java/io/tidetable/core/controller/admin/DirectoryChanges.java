package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import java.util.List;

/** Decides the requests that add, change and remove named jobs. The nodes then act on the directory by themselves. */
final class DirectoryChanges {
    private final ClusterState state;

    DirectoryChanges(ClusterState state) {
        this.state = state;
    }

    void add(AdminCall call, AdminRequest.AddJob add) {
        List<String> seeds = state.members().stream()
                .filter(member -> !member.draining() && !state.nodes().fencedForSilence(member.name()))
                .map(member -> member.peer().address())
                .toList();
        if (add.first().jar().length > Limits.JAR_BYTES)
            call.refuse("a jar takes at most " + Limits.JAR_BYTES + " bytes");
        else if (seeds.size() < ControlLog.VOTERS)
            call.refuse("a new job needs %d nodes that are up and not draining, and there are %d"
                    .formatted(ControlLog.VOTERS, seeds.size()));
        else
            call.propose(
                    new Decision.AddJob(add.job(), seeds, add.first()),
                    () -> directory().objectionToAdding(add.job(), add.roomBytes(), namesOfMain()));
    }

    void change(AdminCall call, JobChange change) {
        call.propose(new Decision.ChangeJob(change), () -> directory().objectionTo(change, namesOfMain()));
    }

    Reply erasure(Request.GetJointErasure get) {
        return state.namedJobs()
                .erasure(get.number())
                .<Reply>map(erasure -> new Reply.ErasureParts(get.id(), erasure))
                .orElseGet(() ->
                        new Reply.Refused(get.id(), Refusal.INVALID, "there has been no erasure " + get.number()));
    }

    private JobDirectory directory() {
        return state.namedJobs().directory();
    }

    /** A backup of an earlier release may have a table with the name of a clock of main, and must still be restored. */
    private JobNames namesOfMain() {
        Catalog main = state.job().catalog();
        List<String> clocks = main.clockTables().stream()
                .filter(clock -> state.job().spec().restoring().isEmpty()
                        && directory().jobs().stream()
                                .noneMatch(job -> job.names().tables().contains(clock)))
                .toList();
        return main.names().withTables(clocks);
    }
}
