package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.epoch.EpochCoordinator;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Sinks;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.catalog.DutyChange;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges every version that is to replace the running job by what the controller knows, and proposes those that pass. */
final class VersionJudge {
    private final LeaderContext context;
    private final EpochCoordinator coordinator;
    private final Runnable wake;

    VersionJudge(LeaderContext context, EpochCoordinator coordinator, Runnable wake) {
        this.context = context;
        this.coordinator = coordinator;
        this.wake = wake;
    }

    /** Names are reserved last, so that a version which is refused keeps none from other jobs. */
    void judge(AdminCall call, NextVersion next) {
        JobNames running = context.state().job().catalog().names();
        JobNames wanted = next.catalog().names();
        Consumer<Optional<String>> propose = refusal -> {
            call.propose(new Decision.Deploy(next.job(), next.catalog()), () -> refusal.or(() -> objection(next)));
            wake.run();
        };
        NameRegistry registry = context.ports().names();
        if (registry.equals(NameRegistry.NONE) || running.containsAll(wanted)) propose.accept(Optional.empty());
        else if (objection(next).isPresent()) propose.accept(objection(next));
        else
            context.ports()
                    .workers()
                    .runApart(() -> registry.reserve(wanted.reservedWith(running)), context.whileLeading(propose));
    }

    /** It is asked last when no further epoch can commit before the switch. */
    private Optional<String> objection(NextVersion next) {
        JobNames wanted = next.catalog().names();
        return context.state()
                .namedJobs()
                .directory()
                .clash(JobDirectory.MAIN_NUMBER, wanted, wanted)
                .or(() -> droppedDuties(next));
    }

    /** A cluster's first job is often only the default one. Until it has had input, a different job may take its place. */
    private Optional<String> droppedDuties(NextVersion next) {
        ClusterState state = context.state();
        List<Duty> before = next.previous().map(Catalog::duties).orElse(List.of());
        var duties = new DutyChange(
                withSinks(before, state.job().spec(), next.catalog()),
                withSinks(next.catalog().duties(), next.job(), next.catalog()),
                next.dropped());
        boolean unused = state.streams().isEmpty()
                && IntStream.range(0, state.partitions()).allMatch(partition -> state.head(partition) == 0);
        if (unused && duties.isAnotherJob()) return Optional.empty();
        return duties.problem(next.kind() == NextVersion.Kind.ROLLBACK ? "roll back" : "deploy", this::hasBacklog);
    }

    private static List<Duty> withSinks(List<Duty> duties, JobSpec job, Catalog catalog) {
        Stream<Duty> sinks = Outputs.names(catalog).stream()
                .filter(output -> SinkState.topicOf(output, job).isPresent())
                .map(output -> new Duty(Duty.Kind.SINK, output));
        return Stream.concat(duties.stream(), sinks).toList();
    }

    private boolean hasBacklog(Duty duty) {
        if (duty.kind() == Duty.Kind.SINK) return new Sinks(context.state()).holdsBacklog(duty.name());
        return coordinator.waitingRecords().mayBeIn(duty.heldTable());
    }
}
