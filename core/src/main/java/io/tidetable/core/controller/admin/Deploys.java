package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.epoch.EpochCoordinator;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Sinks;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.upgrade.CatalogUpgrades;
import io.tidetable.core.metadata.upgrade.UndatedWatches;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.DroppedTables;
import io.tidetable.wire.catalog.DutyChange;
import io.tidetable.wire.catalog.OutputFloors;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a job that is to replace the running one, and makes the decision that deploys it. */
public final class Deploys {
    private record Described(List<Duty> before, @Nullable Catalog catalog, String problem) {}

    private final LeaderContext context;
    private final CatalogUpgrades upgrades;
    private final EpochCoordinator coordinator;
    private final Runnable wake;

    Deploys(LeaderContext context, EpochCoordinator coordinator, Runnable wake) {
        this.context = context;
        this.coordinator = coordinator;
        this.wake = wake;
        upgrades = new CatalogUpgrades(context.state(), context.ports().engine());
    }

    /** The deploy that a job of an earlier release needs before any other, if it needs one. */
    Optional<Decision> upgrade() {
        return upgrades.due();
    }

    void deploy(AdminCall call, Deployment asked) {
        JobVersion running = context.state().job();
        byte[] jar = asked.keepsJar() ? running.spec().jar() : asked.job().jar();
        var change =
                new ParameterChange(running.spec().parameters(), asked.job().parameters(), asked.droppedParameters());
        Optional<String> undated = UndatedWatches.problem(context.state(), asked.changesSince());
        if (undated.isPresent()) call.refuse(undated.get());
        else if (asked.basis() != Deployment.ANY_VERSION && asked.basis() != running.number())
            call.refuse("job version " + running.number() + " has been deployed meanwhile: run this again");
        else if (new JobSpec(jar, change.result()).restoring().isPresent())
            call.refuse(
                    "a restore has not finished. Run it again, or give it up with --drop-param " + JobSpec.RESTORING);
        else
            check(
                    call,
                    jar,
                    change,
                    duties -> duties.naming(asked.droppedDuties()),
                    upgrades.runningCatalog(asked.changesSince()));
    }

    /** Going back drops what the last deploy added, so only a duty for which records wait has to be named. */
    void rollBack(AdminCall call, AdminRequest.RollBack asked) {
        JobSpec running = context.state().job().spec();
        JobSpec previous = context.state().previousJob().orElse(null);
        int version = context.state().job().number();
        if (previous == null || version != asked.from()) {
            call.refuse(
                    previous == null
                            ? "the job has no earlier version to go back to"
                            : "job version " + version + " has been deployed meanwhile");
            return;
        }
        var change = new ParameterChange(running.parameters(), previous.parameters(), List.of(ParameterChange.ALL));
        check(
                call,
                previous.jar(),
                change,
                duties -> duties.naming(asked.droppedDuties()).acceptingAllButBacklogs(),
                upgrades.runningCatalog(List.of()));
    }

    /** The job is not tried first: it stays as it is, and may be paused because it fails. */
    void pause(AdminCall call, boolean paused) {
        JobVersion running = context.state().job();
        if (running.spec().restoring().isPresent()) call.refuse("a restore of the job has not finished");
        else if (running.spec().paused() == paused) call.done();
        else
            call.propose(new Decision.Deploy(
                    running.spec().withPaused(paused), running.catalog().nextVersion()));
    }

    void restore(AdminCall call, AdminRequest.RestoreJob restore) {
        JobVersion running = context.state().job();
        var change = new ParameterChange(
                running.spec().parameters(), restore.job().parameters(), List.of(ParameterChange.ALL));
        // It lists no duties: the cluster is empty, so its own job has done nothing that could be missed.
        Catalog previous = RestoredCatalog.of(running.catalog(), restore.catalog());
        check(call, restore.job().jar(), change, UnaryOperator.identity(), () -> previous);
    }

    /** Deploys the running job over a catalog that lacks the table. If the table comes back, the job declares it. */
    void dropTable(AdminCall call, AdminRequest.DropTable drop) {
        JobVersion running = context.state().job();
        var changesSince = Deployment.of(running.spec()).changesSince();
        Optional<String> undated = UndatedWatches.problem(context.state(), changesSince);
        String table = drop.table();
        if (running.catalog().tableIndex(table) < 0) call.refuse("there is no such table");
        else if (Catalog.isBuiltIn(table)) call.refuse("'" + table + "' is built in, so it cannot be dropped");
        else if (running.spec().restoring().isPresent()) call.refuse("a restore has not finished");
        else if (undated.isPresent()) call.refuse(undated.get());
        else {
            Supplier<Catalog> before = upgrades.runningCatalog(changesSince);
            giveUpLater(call);
            describe(
                    context,
                    running.spec(),
                    () -> DroppedTables.without(before.get(), table),
                    call::refuse,
                    (_, catalog) -> {
                        if (catalog.tableIndex(table) >= 0)
                            call.refuse(
                                    "the job still declares '%s'. Deploy a job without it first, or empty it with: table delete %<s --all"
                                            .formatted(table));
                        else if (drop.onlyCheck()) call.done();
                        else call.propose(new Decision.Deploy(running.spec(), catalog));
                        wake.run();
                    });
        }
    }

    private void giveUpLater(AdminCall call) {
        context.after(context.tuning().stallAfter().toNanos() * 5, () -> {
            if (call.unsent() == null) call.refuse("the job did not finish defining itself");
            else putOffIfHeld(call);
        });
    }

    private void check(
            AdminCall call,
            byte[] jar,
            ParameterChange change,
            UnaryOperator<DutyChange> accepted,
            Supplier<Catalog> previous) {
        List<String> unknown = change.unknownDrops();
        if (jar.length > Limits.JAR_BYTES) call.refuse("a jar takes at most " + Limits.JAR_BYTES + " bytes");
        else if (!unknown.isEmpty()) call.refuse("the running job has no parameter " + unknown + " to drop");
        else {
            var job = new JobSpec(jar, change.result());
            giveUpLater(call);
            describe(context, job, previous, problem -> call.refuse(change.explain(problem)), (before, catalog) -> {
                var duties = new DutyChange(
                        withSinks(before, context.state().job().spec(), catalog),
                        withSinks(catalog.duties(), job, catalog),
                        List.of());
                reserveAndPropose(call, new Decision.Deploy(job, catalog), accepted.apply(duties));
            });
        }
    }

    /** Names are reserved last, so that a deploy which is refused keeps none from other jobs. */
    private void reserveAndPropose(AdminCall call, Decision.Deploy deploy, DutyChange duties) {
        JobNames running = context.state().job().catalog().names();
        JobNames wanted = deploy.catalog().names();
        Supplier<Optional<String>> objection = () -> context.state()
                .namedJobs()
                .directory()
                .clash(JobDirectory.MAIN_NUMBER, wanted, wanted)
                .or(() -> objection(duties));
        Consumer<Optional<String>> propose = refusal -> {
            call.propose(deploy, () -> refusal.or(objection));
            wake.run();
        };
        NameRegistry registry = context.ports().names();
        if (registry.equals(NameRegistry.NONE) || running.containsAll(wanted)) propose.accept(Optional.empty());
        else if (objection.get().isPresent()) propose.accept(objection.get());
        else
            context.ports()
                    .workers()
                    .runApart(() -> registry.reserve(wanted.reservedWith(running)), context.whileLeading(propose));
    }

    private static List<Duty> withSinks(List<Duty> duties, JobSpec job, Catalog catalog) {
        Stream<Duty> sinks = Outputs.names(catalog).stream()
                .filter(output -> SinkState.topicOf(output, job).isPresent())
                .map(output -> new Duty(Duty.Kind.SINK, output));
        return Stream.concat(duties.stream(), sinks).toList();
    }

    /** A cluster's first job is often only the default one. Until it has had input, a different job may take its place. */
    private Optional<String> objection(DutyChange duties) {
        ClusterState state = context.state();
        boolean unused = state.streams().isEmpty()
                && IntStream.range(0, state.partitions()).allMatch(partition -> state.head(partition) == 0);
        return unused && duties.isAnotherJob() ? Optional.empty() : duties.problem(this::hasBacklog);
    }

    private boolean hasBacklog(Duty duty) {
        if (duty.kind() == Duty.Kind.SINK) return new Sinks(context.state()).holdsBacklog(duty.name());
        return coordinator.waitingRecords().mayBeIn(duty.heldTable());
    }

    /** Whether the decision is a deploy that must wait for the batch that an earlier release has stored. */
    boolean isHeld(@Nullable Decision decision) {
        return decision instanceof Decision.Deploy deploy
                && context.state()
                        .arrears()
                        .batch()
                        .filter(batch -> !batch.suits(context.state().job(), deploy))
                        .isPresent();
    }

    /** Gives up a held deploy. Its client tries again for as long as it has time. */
    void putOffIfHeld(AdminCall call) {
        if (isHeld(call.unsent()))
            call.refuse(
                    Refusal.BUSY,
                    "an earlier release left a batch of Kafka records half applied, and this deploy changes the fields or"
                            + " Kafka parameters of its source. Deploy when it has ended, or leave those as they are");
    }

    /** The decision as it is proposed. Only now is it certain that the running job commits no further record. */
    Decision.Deploy takingEffect(Decision.Deploy deploy) {
        return new Decision.Deploy(
                deploy.job(),
                OutputFloors.raised(
                        context.state().job().catalog(), deploy.catalog(), coordinator::lastOutputDeadline));
    }

    void findKeyFields(AdminRequest.GetKeyFields get, Consumer<Reply> answer) {
        JobVersion job = context.state().job();
        int partitions = context.state().partitions();
        Supplier<Reply> work = () -> {
            try {
                return new Reply.KeyFields(
                        get.id(),
                        context.ports()
                                .engine()
                                .load(job.spec(), job.catalog(), partitions)
                                .keyFields());
            } catch (IllegalArgumentException e) {
                return new Reply.Refused(get.id(), Refusal.UNAVAILABLE, String.valueOf(e.getMessage()));
            }
        };
        context.ports().workers().runApart(work, context.whileLeading(answer));
    }

    /**
     * Loads and checks a job, which may be the cure for one that holds all workers.
     *
     * @param accepted gets the running job's duties, and the new job's catalog
     */
    public static void describe(
            LeaderContext context,
            JobSpec job,
            @Nullable Supplier<Catalog> before,
            Consumer<String> refused,
            BiConsumer<List<Duty>, Catalog> accepted) {
        Supplier<Described> work = () -> {
            try {
                Catalog previous = before == null ? null : before.get();
                Catalog catalog = context.ports().engine().describe(job, previous);
                context.ports().sources().check(job.parameters(), catalog);
                // A first job's input may be set up after its cluster, and a refusal would halt the node.
                if (previous != null) context.ports().sources().probe(job.parameters(), catalog);
                return new Described(previous == null ? List.of() : previous.duties(), catalog, "");
            } catch (IllegalArgumentException e) {
                return new Described(List.of(), null, String.valueOf(e.getMessage()));
            }
        };
        context.ports().workers().runApart(work, context.whileLeading(described -> {
            if (described.catalog == null) refused.accept(described.problem);
            else accepted.accept(described.before, described.catalog);
        }));
    }
}
