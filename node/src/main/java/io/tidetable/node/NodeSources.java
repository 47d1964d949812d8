package io.tidetable.node;

import io.tidetable.core.port.Sources;
import io.tidetable.gateway.http.PostedBatches;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.util.List;

/** All input that this process sends in as a producer: what it fetches, and what is posted to its HTTP port. */
record NodeSources(Sources fetched, PostedBatches port) implements Sources {
    @Override
    public void check(List<JobSpec.Parameter> parameters, Catalog catalog) {
        fetched.check(parameters, catalog);
    }

    @Override
    public void probe(List<JobSpec.Parameter> parameters, Catalog catalog) {
        fetched.probe(parameters, catalog);
    }

    @Override
    public void follow(Plan plan, Positions positions) {
        fetched.follow(plan, positions);
    }

    @Override
    public Lag lag() {
        return fetched.lag();
    }

    @Override
    public List<Posted> posted() {
        List<PostedBatches.Batch> waiting = port.waiting();
        long now = System.nanoTime();
        return waiting.stream()
                .map(batch -> new Posted(
                        batch.source(), batch.stream(), batch.from(), batch.to(), now - batch.arrivalNanos()))
                .toList();
    }

    @Override
    public List<String> problems() {
        return fetched.problems();
    }
}
