package io.tidetable.node;

import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.plan.Plan;
import io.tidetable.kafka.sink.KafkaSinks;
import io.tidetable.node.jobs.ProcessRole;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * All input that this process sends in as a producer: what it fetches, and what is posted to its HTTP port.
 * Its sinks are shared out by the same plan.
 *
 * @param fullPorts the names of the ports that take no more connections
 */
record NodeSources(
        Sources fetched,
        ProcessRole role,
        KafkaSinks sinks,
        Supplier<List<String>> fullPorts,
        Supplier<List<Problem>> ofCertificates)
        implements Sources {
    @Override
    public void check(List<JobSpec.Parameter> parameters, Catalog catalog) {
        fetched.check(parameters, catalog);
        KafkaSinks.checkParameters(parameters, catalog);
    }

    @Override
    public void probe(NextVersion next) {
        role.check(next);
        fetched.probe(next);
        sinks.probe(next);
    }

    @Override
    public List<String> openStarts(List<JobSpec.Parameter> parameters, Catalog catalog, Past past) {
        return fetched.openStarts(parameters, catalog, past);
    }

    @Override
    public void follow(Plan plan, Positions positions) {
        fetched.follow(plan, positions);
        sinks.follow(plan, positions);
    }

    @Override
    public Lag lag() {
        return fetched.lag();
    }

    @Override
    public List<Behind> behind() {
        return fetched.behind();
    }

    @Override
    public List<TopicProgress> topics() {
        return fetched.topics();
    }

    @Override
    public List<Posted> posted() {
        return role.posted();
    }

    @Override
    public List<Problem> problems() {
        List<Problem> ofPorts = fullPorts.get().stream()
                .map(name -> "its " + name + " port has its limit of connections, and turns further clients away")
                .map(Problem.Code.FULL_PORT::fault)
                .toList();
        return Stream.of(fetched.problems(), sinks.problems(), role.problems(), ofPorts, ofCertificates.get())
                .flatMap(List::stream)
                .toList();
    }
}
