package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.NamedJobs;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.jobs.NewJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Decides the requests that add, change and remove named jobs. The nodes then act on the directory by themselves. */
final class DirectoryChanges {
    private final ClusterState state;

    /** By the name of a job that is starting, the addresses of the nodes that have failed to run its process. */
    private final Map<String, Set<String>> unable = new HashMap<>();

    DirectoryChanges(ClusterState state) {
        this.state = state;
    }

    void add(AdminCall call, AdminRequest.AddJob add) {
        List<String> seeds = addressesOf(state.nodes().founders());
        if (directory().named(add.job().name()).isEmpty())
            unable.remove(add.job().name());
        if (add.first().jar().length > Limits.JAR_BYTES)
            call.refuse("a jar takes at most " + Limits.JAR_BYTES + " bytes");
        else if (seeds.size() < ControlLog.VOTERS)
            call.refuse("a new job needs %d nodes that are up and not draining, and there are %d"
                    .formatted(ControlLog.VOTERS, seeds.size()));
        else
            call.propose(
                    new Decision.AddJob(add.job(), seeds, add.first(), List.of()),
                    () -> directory().objectionToAdding(add.job(), add.roomBytes(), namesOfMain()));
    }

    /** The request is repeated for as long as the job waits, so a new controller need not know of it. */
    void startWithout(AdminCall call, AdminRequest.StartWithout start) {
        directory()
                .numbered(start.job())
                .filter(NamedJob::isStarting)
                .ifPresent(job ->
                        unable.computeIfAbsent(job.name(), _ -> new HashSet<>()).addAll(start.nodes()));
        call.done();
    }

    /**
     * Lists a starting job anew if a node that was to found it is down, or cannot run its process. Such a job has done no work yet, and under a new number it
     * has new processes and folders, so nothing is left of a founding that got halfway.
     */
    List<Decision> foundAnew() {
        for (NamedJobs.Founding founding : state.namedJobs().foundings()) {
            NamedJob job = directory().numbered(founding.job()).orElseThrow();
            List<String> up = new ArrayList<>(addressesOf(state.nodes().founders()));
            up.removeAll(unable.getOrDefault(job.name(), Set.of()));
            List<String> excused = addressesOf(founding.absent());
            if (founding.seeds().stream()
                    .limit(ControlLog.VOTERS)
                    .allMatch(seed -> up.contains(seed) || excused.contains(seed))) continue;
            Set<String> seeds = new LinkedHashSet<>(up);
            List<Peer> absent = new ArrayList<>();
            for (Peer node : knownNodes())
                if (seeds.size() < ControlLog.VOTERS && seeds.add(node.address())) absent.add(node);
            if (up.size() < ReplicaSet.SIZE || seeds.size() < ControlLog.VOTERS) continue;
            var again = new NewJob(job.name(), job.resources(), job.names());
            return List.of(
                    new Decision.ChangeJob(new JobChange.Remove(job.number())),
                    new Decision.AddJob(again, List.copyOf(seeds), founding.first(), absent));
        }
        return List.of();
    }

    private List<Peer> knownNodes() {
        return Stream.concat(state.members().stream().map(Member::peer), state.nodes().absent().stream())
                .toList();
    }

    private static List<String> addressesOf(List<Peer> nodes) {
        return nodes.stream().map(Peer::address).toList();
    }

    void change(AdminCall call, JobChange change) {
        call.propose(new Decision.ChangeJob(change), () -> directory().objectionTo(change, namesOfMain()));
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
