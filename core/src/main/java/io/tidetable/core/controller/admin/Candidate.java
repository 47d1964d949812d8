package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.FieldAnswers;
import io.tidetable.wire.catalog.RenamedUnits;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A job that is offered as the next version, and has not defined itself yet.
 *
 * @param previous gives the catalog to extend. A worker calls it, since it may run the code of the running job.
 * @param dropped the duties whose loss the operator has accepted
 */
public record Candidate(NextVersion.Kind kind, JobSpec job, Optional<Supplier<Catalog>> previous, List<Duty> dropped) {
    public static Candidate founding(JobSpec job) {
        return new Candidate(NextVersion.Kind.FOUNDING, job, Optional.empty(), List.of());
    }

    /** Loads the job and checks its input, on a thread of its own, since it may be the cure for a job that holds all workers. */
    public void describe(LeaderContext context, Consumer<String> refused, Consumer<NextVersion> described) {
        Format active = kind == NextVersion.Kind.FOUNDING
                ? context.config().founding().format()
                : context.state().format();
        Supplier<Runnable> work = () -> {
            try {
                Optional<Catalog> before = previous.map(Supplier::get).map(old -> RevisedRules.under(active, old));
                Optional<Catalog> answered = before.map(old -> FieldAnswers.noted(old, dropped));
                Engine engine = context.ports().engine();
                Catalog catalog = RevisedRules.under(
                        active,
                        kind == NextVersion.Kind.ROLLBACK
                                ? engine.describeAgain(job, answered.orElseThrow())
                                : engine.describe(job, answered.orElse(null)));
                Optional<String> misfit = FieldAnswers.misfit(catalog, dropped);
                if (misfit.isPresent()) throw new IllegalArgumentException(misfit.get());
                if (kind == NextVersion.Kind.DEPLOY) RenamedUnits.check(before.orElseThrow(), job, catalog);
                var next = new NextVersion(kind, job, catalog, before, dropped);
                next.checkAgainst(context.ports().sources());
                return () -> described.accept(next);
            } catch (IllegalArgumentException e) {
                return () -> refused.accept(String.valueOf(e.getMessage()));
            }
        };
        context.ports().workers().runApart(work, context.whileLeading(Runnable::run));
    }
}
