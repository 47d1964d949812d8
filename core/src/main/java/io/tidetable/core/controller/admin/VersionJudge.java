package io.tidetable.core.controller.admin;

import static java.util.function.Predicate.not;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.epoch.EpochCoordinator;
import io.tidetable.core.ingest.SourcePlanner;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Sinks;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.DutyChange;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.kind.StreamKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges every version that is to replace the running job by what the controller knows, and proposes those that pass. */
final class VersionJudge {
    /** A sink that keeps up has written a record and reported that within this time. */
    private static final Duration SINK_REPORT = Duration.ofSeconds(5);

    private final LeaderContext context;
    private final EpochCoordinator coordinator;
    private final Runnable wake;

    VersionJudge(LeaderContext context, EpochCoordinator coordinator, Runnable wake) {
        this.context = context;
        this.coordinator = coordinator;
        this.wake = wake;
    }

    void judge(AdminCall call, NextVersion next) {
        awaitSinks(call, next, context.now() + SINK_REPORT.toNanos());
    }

    /** A sink that is to be dropped may have written all its records, and not have said so yet. */
    private void awaitSinks(AdminCall call, NextVersion next, long untilNanos) {
        boolean inDoubt = withSinks(List.of(), context.state().job().spec(), next.catalog()).stream()
                .anyMatch(sink -> SinkState.topicOf(sink.name(), next.job()).isEmpty()
                        && !next.dropped().contains(sink)
                        && hasBacklog(sink));
        if (inDoubt && context.now() < untilNanos)
            context.after(SINK_REPORT.toNanos() / 20, () -> awaitSinks(call, next, untilNanos));
        else reserveAndPropose(call, next);
    }

    /** Names are reserved last, so that a version which is refused keeps none from other jobs. */
    private void reserveAndPropose(AdminCall call, NextVersion next) {
        JobNames running = context.state().job().catalog().names();
        JobNames wanted = next.catalog().names();
        Consumer<Optional<String>> propose = refusal -> {
            var deploy = new Decision.Deploy(next.job(), next.catalog())
                    .switchingBack(next.kind() == NextVersion.Kind.ROLLBACK);
            call.propose(deploy, () -> refusal.or(() -> objection(next)));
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
                .or(() -> hidesATable(next))
                .or(() -> secondRestore(next))
                .or(() -> unnamedIdleSinks(next))
                .or(() -> droppedDuties(next));
    }

    /** Only main has a list of other jobs. A clash that an earlier release has let in keeps no version out. */
    private Optional<String> hidesATable(NextVersion next) {
        List<String> running = context.state().job().catalog().clockTables();
        JobNames wanted = next.catalog()
                .names()
                .withTables(next.catalog().clockTables().stream()
                        .filter(not(running::contains))
                        .toList());
        return context.state().namedJobs().directory().clash(JobDirectory.MAIN_NUMBER, wanted, wanted);
    }

    /** The command finds the job empty some time before it asks. Another run may have loaded the job since, and even let it go. */
    private Optional<String> secondRestore(NextVersion next) {
        int letters = context.state().job().catalog().sourceIndex(Catalog.LETTER_SOURCE);
        boolean overtaken = next.kind() == NextVersion.Kind.RESTORE
                && context.state().streams().stream()
                        .map(StreamPosition::stream)
                        .anyMatch(stream -> stream.source() == letters && stream.kind() == StreamKind.RESTORE);
        return overtaken ? Optional.of("another restore has begun to load this job meanwhile") : Optional.empty();
    }

    /** A cluster's first job is often only the default one. Until it has had input, a different job may take its place. */
    private Optional<String> droppedDuties(NextVersion next) {
        ClusterState state = context.state();
        Catalog before = next.previous().orElseThrow();
        var duties = new DutyChange(
                        withSinks(before.duties(), state.job().spec(), next.catalog()),
                        withSinks(next.catalog().duties(), next.job(), next.catalog()).stream()
                                .filter(not(idledSinks(next)::contains))
                                .toList(),
                        next.dropped())
                .withCopies(before, next.catalog())
                .withDerived(before, next.catalog());
        if (!SourcePlanner.pastOf(state).hadInput() && duties.isAnotherJob()) return Optional.empty();
        // A restore or a table's drop runs a job again that has run, and takes no flags.
        if (next.kind() == NextVersion.Kind.DEPLOY || next.kind() == NextVersion.Kind.ROLLBACK)
            duties = duties.withFields(before, next.catalog());
        return duties.problem(next.kind() == NextVersion.Kind.ROLLBACK ? "roll back" : "deploy", this::hasBacklog);
    }

    /** The sinks that keep their parameters, while their outputs get no more records. */
    private List<Duty> idledSinks(NextVersion next) {
        return withSinks(List.of(), next.job(), next.catalog()).stream()
                .filter(sink -> OutputFields.isDropped(next.catalog(), sink.name())
                        && !OutputFields.isDropped(context.state().job().catalog(), sink.name()))
                .toList();
    }

    private Optional<String> unnamedIdleSinks(NextVersion next) {
        List<Duty> sinks =
                idledSinks(next).stream().filter(not(next.dropped()::contains)).toList();
        if (sinks.isEmpty()) return Optional.empty();
        return Optional.of("the new job lacks the outputs "
                + sinks.stream().map(Duty::name).toList()
                + ", so their Kafka topics would get no more records. Nothing has changed. To accept that, add"
                + sinks.stream().map(sink -> " --drop " + sink).collect(Collectors.joining()));
    }

    private static List<Duty> withSinks(List<Duty> duties, JobSpec job, Catalog catalog) {
        Stream<Duty> sinks = catalog.outputNames().stream()
                .filter(output -> SinkState.topicOf(output, job).isPresent())
                .map(output -> new Duty(Duty.Kind.SINK, output));
        return Stream.concat(duties.stream(), sinks).toList();
    }

    private boolean hasBacklog(Duty duty) {
        if (duty.kind() == Duty.Kind.SINK) {
            int table = context.state().job().catalog().tableIndex(Outputs.PREFIX + duty.name());
            return new Sinks(context.state()).holdsBacklog(duty.name(), coordinator.lastOutputDeadline(table));
        }
        return coordinator.waitingRecords().mayBeIn(duty.heldTable());
    }
}
