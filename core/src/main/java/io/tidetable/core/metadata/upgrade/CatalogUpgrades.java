package io.tidetable.core.metadata.upgrade;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Declarations;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.Overtaking;
import io.tidetable.wire.kind.StreamKind;
import io.tidetable.wire.upgrade.EarlierExpiry;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Adds the facts that earlier releases did not record to the catalog of a job that they deployed. */
public final class CatalogUpgrades {
    private final ClusterState state;
    private final Engine engine;

    /** The number of the last job that was found to need no upgrade. */
    private int checkedJob;

    public CatalogUpgrades(ClusterState state, Engine engine) {
        this.state = state;
        this.engine = engine;
    }

    /**
     * The deploy that brings the running job up to this release's rules, if it needs one. No epoch opens before it.
     *
     * @param loaded that job. Without it, any source counts as overtaking any other until the next deploy.
     */
    public Optional<Decision> due(Optional<Program> loaded) {
        JobVersion running = state.job();
        boolean revises = RevisedRules.areDue(running.catalog(), state.format());
        if (checkedJob == running.number() && !revises) return Optional.empty();
        Optional<Catalog> judged = UndatedWatches.judged(state);
        Optional<Catalog> upgraded =
                TimerDates.upgraded(judged.orElse(running.catalog())).or(() -> judged.map(Catalog::nextVersion));
        if (EarlierExpiry.holdsIn(running.catalog()))
            upgraded = Optional.of(
                    EarlierExpiry.ended(upgraded.orElse(running.catalog().nextVersion())));
        if (revises)
            upgraded = Optional.of(Overtaking.noted(
                    RevisedRules.under(
                            state.format(), upgraded.orElse(running.catalog().nextVersion())),
                    loaded.map(Program::overtakers).orElse(Map.of())));
        if (upgraded.isEmpty()) checkedJob = running.number();
        return upgraded.map(catalog -> new Decision.Deploy(running.spec(), catalog));
    }

    /** The running job's catalog as a deploy needs it, for a worker to get, since that may run the job's code. */
    public Supplier<Catalog> runningCatalog(List<Deployment.ChangesSince> dates) {
        JobVersion running = state.job();
        Supplier<Catalog> named = withNamedChanges(running);
        return () -> {
            Catalog catalog = UndatedWatches.dated(named.get(), dates);
            return withAwaitedClocks(catalog, running).withDuties(dutiesOf(running));
        };
    }

    /** Up to 0.9.0, and until the upgrade from it is finalized, a deploy does not record which clocks each table waits for. */
    private Catalog withAwaitedClocks(Catalog catalog, JobVersion running) {
        Declarations declared = catalog.declarations();
        if (!declared.revisedRules()
                || declared.waitingOrder().isEmpty()
                || !declared.awaitedClocks().isEmpty()) return catalog;
        try {
            var awaited =
                    engine.describeAgain(running.spec(), catalog).declarations().awaitedClocks();
            return catalog.declaring(draft -> draft.awaitedClocks.putAll(awaited));
        } catch (IllegalArgumentException _) {
            // The deploy may be the cure for a job that no longer loads.
            return catalog;
        }
    }

    /** Releases up to 0.6.0 recorded no duties, and 0.7.0 counted publishing a table as taking its changes. */
    private List<Duty> dutiesOf(JobVersion running) {
        List<Duty> recorded = running.catalog().duties();
        Predicate<Duty> isSure = duty -> duty.kind() != Duty.Kind.CHANGES
                || running.catalog().feeds().publication(duty.name()).isEmpty();
        if (!recorded.isEmpty() && recorded.stream().allMatch(isSure)) return recorded;
        List<Duty> declared = engine.duties(running.spec(), running.catalog());
        return recorded.isEmpty()
                ? declared
                : recorded.stream().filter(isSure.or(declared::contains)).toList();
    }

    /**
     * A deploy is the last moment at which the running job's {@code UnnamedChanges} can be named.
     * They stay unnamed after a restore, because the dead letters that it brought may be
     * another job's, and their epochs do not tell.
     */
    private Supplier<Catalog> withNamedChanges(JobVersion running) {
        if (!running.catalog().declarations().order().isEmpty()
                || state.streams().stream().anyMatch(each -> each.stream().kind() == StreamKind.RESTORE))
            return running::catalog;
        long firstEpoch = state.jobs().reversed().stream()
                .takeWhile(job -> job.spec().equals(running.spec()))
                .toList()
                .getLast()
                .firstEpoch();
        return () -> engine.nameChanges(running.spec(), running.catalog(), firstEpoch);
    }
}
