package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.epoch.EpochCoordinator;
import io.tidetable.core.controller.epoch.LastUpdates;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.Sinks;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.upgrade.CatalogUpgrades;
import io.tidetable.core.metadata.upgrade.UndatedWatches;
import io.tidetable.core.spi.input.NextVersion.Kind;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.DroppedTables;
import io.tidetable.wire.catalog.DutyChange;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.OutputFloors;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns each request that changes the running job into a {@link Candidate}, for the {@link VersionJudge}. */
final class Deploys {
    private final LeaderContext context;
    private final CatalogUpgrades upgrades;
    private final EpochCoordinator coordinator;
    private final VersionJudge judge;

    Deploys(LeaderContext context, EpochCoordinator coordinator, Runnable wake) {
        this.context = context;
        this.coordinator = coordinator;
        judge = new VersionJudge(context, coordinator, wake);
        upgrades = new CatalogUpgrades(context.state(), context.ports().engine());
    }

    /** The deploy that a job of an earlier release needs before any other, if it needs one. */
    Optional<Decision> upgrade() {
        return upgrades.due(context.program());
    }

    void deploy(AdminCall call, Deployment asked) {
        JobVersion running = context.state().job();
        byte[] jar = asked.keepsJar() ? running.spec().jar() : asked.job().jar();
        var change =
                new ParameterChange(running.spec().parameters(), asked.job().parameters(), asked.droppedParameters());
        var given = new JobSpec(jar, change.result());
        // A pause is stored as a parameter, but only a resume ends it, whatever parameters the deploy drops.
        JobSpec job = running.spec().paused() ? given.pausedLike(running.spec()) : given;
        Optional<String> undated = UndatedWatches.problem(context.state(), asked.changesSince());
        if (undated.isPresent()) call.refuse(undated.get());
        else if (asked.basis() != Deployment.ANY_VERSION && asked.basis() != running.number())
            call.refuse("job version " + running.number() + " has been deployed meanwhile: run this again");
        else if (job.restoring().isPresent())
            call.refuse(
                    "a restore has not finished. Run it again, or give it up with --drop-param " + JobSpec.RESTORING);
        else if (!change.unknownDrops().isEmpty())
            call.refuse("the running job has no parameter " + change.unknownDrops() + " to drop");
        else
            offer(
                    call,
                    new Candidate(
                            Kind.DEPLOY,
                            job,
                            Optional.of(upgrades.runningCatalog(asked.changesSince())),
                            asked.droppedDuties()),
                    problem -> call.refuse(change.explain(problem)));
    }

    void rollBack(AdminCall call, AdminRequest.RollBack asked) {
        Optional<String> objection = objectionTo(asked);
        if (objection.isPresent()) {
            call.refuse(objection.get());
            return;
        }
        JobSpec previous = context.state().previousJob().orElseThrow();
        var candidate = new Candidate(
                Kind.ROLLBACK, previous, Optional.of(upgrades.runningCatalog(List.of())), asked.droppedDuties());
        UndatedWatches.problem(context.state(), List.of())
                .ifPresentOrElse(call::refuse, () -> offer(call, candidate, call::refuse));
    }

    private Optional<String> objectionTo(AdminRequest.RollBack asked) {
        int version = context.state().job().number();
        if (context.state().previousJob().isEmpty()) return Optional.of("the job has no earlier version to go back to");
        if (version != asked.from()) return Optional.of("job version " + version + " has been deployed meanwhile");
        if (asked.undo() == context.state().isRolledBack()) return Optional.empty();
        return Optional.of(
                asked.undo()
                        ? "the job has not been rolled back since its last deploy, so there is nothing to undo"
                        : "the job has been rolled back already, and nothing has changed now. To go further back, deploy that jar."
                                + " To return to the version that the rollback left, add --undo");
    }

    /** The job is not tried first: it stays as it is, and may be paused because it fails. */
    void pause(AdminCall call, AdminRequest.Pause asked) {
        JobVersion running = context.state().job();
        JobSpec job = running.spec();
        boolean updates = asked.paused() && asked.updates();
        if (job.restoring().isPresent()) call.refuse("a restore of the job has not finished");
        else if (updates && !RevisedRules.holdIn(running.catalog()))
            call.refuse("nodes of an earlier release would still take updates. First run: upgrade finalize");
        else if (updates ? job.pausesUpdates() : job.paused() == asked.paused()) call.done();
        else
            call.propose(new Decision.Deploy(
                    updates ? job.withUpdatesPaused() : job.withPaused(asked.paused()),
                    running.catalog().nextVersion()));
    }

    void restore(AdminCall call, AdminRequest.RestoreJob restore) {
        Catalog previous = RestoredCatalog.of(context.state().job().catalog(), restore.catalog());
        offer(call, new Candidate(Kind.RESTORE, restore.job(), Optional.of(() -> previous), List.of()), call::refuse);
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
            new Candidate(
                            Kind.TABLE_DROP,
                            running.spec(),
                            Optional.of(() -> DroppedTables.without(before.get(), table)),
                            List.of())
                    .describe(context, call::refuse, next -> {
                        if (next.catalog().tableIndex(table) >= 0)
                            call.refuse(
                                    "the job still declares '%s'. Deploy a job without it first, or empty it with: table delete %<s --all"
                                            .formatted(table));
                        else judge.judge(call, next);
                    });
        }
    }

    /** The job defines itself twice: first in a process that must start, and then in this one. */
    private void giveUpLater(AdminCall call) {
        context.after(context.tuning().stallAfter().toNanos() * 12, () -> {
            if (call.unsent() == null) call.refuse("the job did not finish defining itself");
            else putOffIfHeld(call);
        });
    }

    private void offer(AdminCall call, Candidate candidate, Consumer<String> refused) {
        if (candidate.job().jar().length > Limits.JAR_BYTES)
            call.refuse("a jar takes at most " + Limits.JAR_BYTES + " bytes");
        else {
            giveUpLater(call);
            candidate.describe(context, refused, next -> judge.judge(call, next));
        }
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

    /**
     * Whether the call's decision is a deploy that must wait for its {@link LastUpdates}, or has been refused for want of them.
     *
     * @param call null unless its decision could be proposed now
     */
    boolean awaitsUpdates(@Nullable AdminCall call, List<Duty> dropped) {
        Decision.Deploy deploy =
                call != null && call.unsent() instanceof Decision.Deploy unsent && !isHeld(unsent) ? unsent : null;
        List<Integer> tables = deploy == null ? List.of() : FeedGate.tablesAtRisk(deploy.catalog(), context.state());
        LastUpdates.Outcome outcome = coordinator
                .lastUpdates()
                .await(tables, context.now(), context.state().intervalNanos());
        if (call == null || deploy == null || outcome != LastUpdates.Outcome.OVERDUE)
            return outcome == LastUpdates.Outcome.AWAITED;
        Optional<String> problem = lostChanges(deploy, tables, dropped);
        problem.ifPresent(call::refuse);
        return problem.isPresent();
    }

    /** A pause or a resume changes no code, and a job takes no updates while it is being restored. */
    private Optional<String> lostChanges(Decision.Deploy deploy, List<Integer> tables, List<Duty> dropped) {
        JobSpec running = context.state().job().spec();
        if (running.isLike(deploy.job()) || running.restoring().isPresent()) return Optional.empty();
        List<Duty> changes = tables.stream()
                .map(table -> new Duty(
                        Duty.Kind.UPDATES, deploy.catalog().tables().get(table).name()))
                .toList();
        return new DutyChange(changes, List.of(), dropped)
                .problem("run this again", _ -> true)
                .map(loss ->
                        "the running job commits no epoch, so it cannot apply its saved updates before a copy loads."
                                + " First deploy a fix that leaves the copies as they are. Otherwise, " + loss);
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
                        new Sinks(context.state()).withFixedStarts(deploy.job()),
                        OutputFields.dated(
                                OutputFloors.raised(
                                        context.state().job().catalog(),
                                        FeedGate.catalogOf(deploy, context.state()),
                                        coordinator::lastOutputDeadline),
                                context.state().committed() + 1,
                                context.state().committedMillis()))
                .switchingBack(deploy.switchesBack());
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
}
