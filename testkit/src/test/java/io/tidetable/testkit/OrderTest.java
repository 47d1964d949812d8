package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The order in which a last stage gets one viewer's records, after they have been spread over the partitions. */
class OrderTest {
    @Test
    void survivesDeduplicationById() {
        try (JobTester job = tester(graph -> graph.once("once", graph.source("events")))) {
            for (int id : List.of(1, 2, 3, 2, 4, 5, 6, 1, 7, 8)) send(job, "events", id);
            assertThat(seen(job)).isEqualTo("1 2 3 4 5 6 7 8 ");
        }
    }

    @Test
    void keepsWhatOneEventCausedAsItWasEmitted() {
        try (JobTester job = tester(graph ->
                graph.once("once", graph.split("again", graph.split("split", graph.source("events")))))) {
            for (int id : List.of(2, 1)) send(job, "events", id);
            assertThat(seen(job)).isEqualTo("211 212 213 221 222 223 231 232 233 111 112 113 121 122 123 131 132 133 ");
        }
    }

    @Test
    void holdsAcrossAUnionOfFlowsThatPassedDifferentNumbersOfStages() {
        try (JobTester job = tester(graph -> graph.source("direct")
                .union(graph.once("first", graph.once("second", graph.source("far"))))
                .union(graph.once("third", graph.source("near"))))) {
            for (int id = 1; id <= 9; id++)
                send(job, List.of("direct", "far", "near").get(id % 3), id);
            assertThat(seen(job)).isEqualTo("1 2 3 4 5 6 7 8 9 ");
        }
    }

    @Test
    void putsWhatACombiningStageEmitsLast() {
        try (JobTester job = tester(graph -> graph.source("summed")
                .keyBy(graph.viewer)
                .combine((into, from) -> into.add(graph.number, from.get(graph.number)))
                .lookUp("sum", graph.job.table("unused"), (sum, _, context) -> context.emit(sum))
                .union(graph.source("plain")))) {
            for (int id = 1; id <= 5; id++) send(job, id % 2 == 0 ? "plain" : "summed", id);
            assertThat(seen(job)).isEqualTo("2 4 9 ");
        }
    }

    @Test
    void refusesAUnionOfDifferentSchemas() {
        assertThatThrownBy(() -> tester(graph -> graph.source("events").union(graph.job.source("raw"))))
                .hasMessageContaining("a union needs flows of one schema")
                .hasMessageContaining("source 'raw'");
    }

    private static void send(JobTester job, String source, int number) {
        job.send(source, Map.of("number", number));
    }

    private static String seen(JobTester job) {
        assertThat(job.runEpoch().deadLetters()).isEmpty();
        return job.row("viewers", "ann").getString("seen");
    }

    private static JobTester tester(Function<Graph, Flow> wiring) {
        Job job = builder -> {
            Graph graph = new Graph(builder);
            Table viewers = builder.table("viewers");
            StringField seen = viewers.string("seen");
            wiring.apply(graph)
                    .keyBy(graph.viewer)
                    .fold(
                            "note",
                            viewers,
                            (record, row, _) -> row.set(seen, row.get(seen) + record.get(graph.number) + " "));
        };
        return new JobTester(job);
    }

    private static final class Graph {
        final JobBuilder job;
        final Schema schema;
        final StringField viewer;
        final StringField id;
        final IntegerField number;

        Graph(JobBuilder job) {
            this.job = job;
            schema = job.schema("records");
            viewer = schema.string("viewer");
            id = schema.string("id");
            number = schema.integer("number");
        }

        Flow source(String name) {
            Source source = job.source(name);
            IntegerField given = source.integer("number");
            return source.map(schema, (from, to) -> fill(to, from.get(given)));
        }

        /** Drops a record whose id has been seen. */
        Flow once(String stage, Flow flow) {
            Table ids = job.table(stage);
            IntegerField times = ids.integer("times");
            return flow.keyBy(id).fold(stage, ids, (record, row, context) -> {
                if (!row.exists()) context.emit(record);
                row.add(times, 1);
            });
        }

        /** Makes three records of each, with a digit more. */
        Flow split(String stage, Flow flow) {
            return flow.keyBy(id).lookUp(stage, job.table(stage), (record, _, context) -> {
                for (int digit = 1; digit <= 3; digit++)
                    context.emit(fill(context.blank(), record.get(number) * 10 + digit));
            });
        }

        private MutableTuple fill(MutableTuple record, long value) {
            record.set(viewer, "ann");
            record.set(id, "id" + value);
            record.set(number, value);
            return record;
        }
    }
}
