package io.tidetable.node;

import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.plan.Plan;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Fetches nothing while the job is paused. P6: what waits outside meanwhile counts as lag. */
final class PausableSources implements Sources {
    private final List<Sources> fetched;
    private volatile OptionalLong lackingSinceNanos = OptionalLong.empty();

    PausableSources(List<Sources> fetched) {
        this.fetched = fetched;
    }

    @Override
    public void check(List<JobSpec.Parameter> parameters, Catalog catalog) {
        fetched.forEach(each -> each.check(parameters, catalog));
    }

    @Override
    public void probe(NextVersion next) {
        fetched.forEach(each -> each.probe(next));
    }

    @Override
    public List<String> openStarts(List<JobSpec.Parameter> parameters, Catalog catalog, Past past) {
        return fetched.stream()
                .flatMap(each -> each.openStarts(parameters, catalog, past).stream())
                .toList();
    }

    @Override
    public void follow(Plan plan, Positions positions) {
        boolean paused = plan.parameters().contains(JobSpec.PAUSED);
        if (!paused) lackingSinceNanos = OptionalLong.empty();
        // The pause may be older than this process, so reads are stale from the start.
        else if (lackingSinceNanos.isEmpty())
            lackingSinceNanos =
                    OptionalLong.of(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(2L * plan.intervalMillis()));
        for (Sources each : fetched) {
            if (paused) each.pause(plan, positions);
            else each.follow(plan, positions);
        }
    }

    @Override
    public Lag lag() {
        Lag lag = fetched.stream().map(Sources::lag).reduce(Lag.NONE, Lag::and);
        OptionalLong since = lackingSinceNanos;
        return lag.fetches() && since.isPresent()
                ? new Lag(true, System.nanoTime() - since.getAsLong(), lag.sent())
                : lag;
    }

    @Override
    public List<Behind> behind() {
        return fetched.stream().flatMap(each -> each.behind().stream()).toList();
    }

    @Override
    public List<TopicProgress> topics() {
        return fetched.stream().flatMap(sources -> sources.topics().stream()).toList();
    }

    @Override
    public List<Problem> problems() {
        return fetched.stream().flatMap(each -> each.problems().stream()).toList();
    }
}
