package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.SinkState;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The running job's Kafka sinks, and what follows for the cluster from what each has last said in its {@link SinkState}. */
public record Sinks(ClusterState state) {
    private static final Pattern START = Pattern.compile(Pattern.quote(SinkState.PARAMETER_PREFIX) + "[^.]+\\.start");

    /** The outputs whose sinks have used up their budgets. The job's events must wait while there is one. */
    public List<String> full() {
        return outputs().filter(output -> said(output).full()).toList();
    }

    /**
     * Whether the output may have a record that its sink has yet to write. The sink's word is always a little old.
     *
     * @param lastDeadline of the output's newest committed record, or 0
     */
    public boolean holdsBacklog(String output, long lastDeadline) {
        SinkState sink = said(output);
        return sink.overdueRecords() > 0
                || sink.owesBackup()
                || hold(output)
                        .filter(hold -> hold.limitMillis() < lastDeadline)
                        .isPresent();
    }

    /** The job as it takes effect. A sink's start {@code now} becomes the next epoch, so that it does not depend on when Kafka answers. */
    public JobSpec withFixedStarts(JobSpec job) {
        return new JobSpec(
                job.jar(),
                job.parameters().stream()
                        .map(parameter -> START.matcher(parameter.name()).matches()
                                ? new JobSpec.Parameter(
                                        parameter.name(),
                                        parameter.value().replaceFirst("^now", Long.toString(state.committed() + 1)))
                                : parameter)
                        .toList());
    }

    /** The decision that brings the outputs' holds up to date, unless they are. */
    public Optional<Decision> holds() {
        List<OutputClock.Hold> holds =
                outputs().flatMap(output -> hold(output).stream()).toList();
        return holds.equals(state.outputHolds) ? Optional.empty() : Optional.of(new Decision.HoldOutputs(holds));
    }

    /** A hold starts where the clock stands, and never falls. A clock that went back would show records that some nodes have freed. */
    private Optional<OutputClock.Hold> hold(String output) {
        Catalog catalog = state.job().catalog();
        int table = catalog.tableIndex(Outputs.PREFIX + output);
        long keepMillis = catalog.tables().get(table).expiryMillis();
        // A restore loads records for a sink before it names that sink, and has no earlier records to show.
        if (state.job().spec().restoring().isPresent())
            return Optional.of(new OutputClock.Hold(table, "", keepMillis, 0, 0));
        return SinkState.topicOf(output, state.job().spec()).map(topic -> {
            long now = state.committedMillis();
            OutputClock.Hold last = state.outputHolds.stream()
                    .filter(hold ->
                            hold.table() == table && hold.topic().equals(topic) && hold.keepMillis() == keepMillis)
                    .findFirst()
                    .orElseGet(() -> new OutputClock.Hold(
                            table, topic, keepMillis, now, state.outputClock().millis(table, now)));
            // Records from before the hold may have been given less time.
            long written = said(output).writtenMillis();
            long limit =
                    written < last.sinceMillis() ? written : written + Math.min(keepMillis, Long.MAX_VALUE - written);
            return new OutputClock.Hold(
                    table, topic, keepMillis, last.sinceMillis(), Math.max(last.limitMillis(), limit));
        });
    }

    private Stream<String> outputs() {
        return state.job().catalog().outputNames().stream();
    }

    private SinkState said(String output) {
        var stream = new StreamId(state.job().catalog().sourceIndex(Catalog.LETTER_SOURCE), SinkState.stream(output));
        return SinkState.topicOf(output, state.job().spec())
                .map(topic -> SinkState.of(state.stream(stream).state()).about(topic))
                .orElse(SinkState.NONE);
    }
}
