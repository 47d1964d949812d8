package io.tidetable.testkit;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A table in event time whose sources change. Its row lists the times that it has folded. */
class AddedSourceTest {
    private final JobTester job = new JobTester(AddedSourceTest::declare, Map.of("sources", "first"));

    private static void declare(JobBuilder job) {
        var step = job.schema("step");
        var who = step.string("key");
        var when = step.integer("at");
        var rows = job.table("rows");
        var order = rows.string("order");
        String sources = job.parameter("sources", "");
        Flow all = null;
        EventTime clock = null;
        for (String name : new String[] {"first", "second", "third"}) {
            Source source = job.source(name);
            var key = source.key("key");
            var at = source.integer("at");
            var own = source.eventTime(at, ZERO).waitForStreams(ZERO);
            source.keyBy(key).fold("see_" + name, job.table("seen_" + name), (_, _, _) -> {});
            if (!sources.contains(name)) continue;
            var flow = source.map(step, (from, to) -> {
                to.set(who, from, key);
                to.set(when, from.get(at));
            });
            all = all == null ? flow : all.union(flow);
            clock = own;
        }
        Objects.requireNonNull(all)
                .keyBy(who)
                .inEventTime(Objects.requireNonNull(clock), when)
                .fold(
                        "note",
                        rows,
                        (record, row, _) -> row.set(order, (row.get(order) + " " + record.get(when)).trim()));
    }

    @AfterEach
    void close() {
        job.close();
    }

    private void send(String source, long... times) {
        for (long at : times) job.send(source, Map.of("key", "k", "at", at));
        job.runEpoch().runEpoch();
    }

    private void deploy(String sources) {
        job.deploy(AddedSourceTest::declare, Map.of("sources", sources), Set.of());
    }

    private String order() {
        return job.row("rows", "k").getString("order");
    }

    @Test
    void anAddedSourcesRecordsFromBeforeTheTablesTimeAreLate() {
        send("first", 5, 10);
        deploy("first second");
        send("second", 3, 12);
        send("first", 20);
        assertThat(order()).isEqualTo("5 10 12");
        assertThat(job.deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("stage").equals("note_wait"));
    }

    @Test
    void soAreThoseOfOneThatComesBackOrTakesAnothersPlace() {
        deploy("first second");
        send("first", 5);
        send("second", 5);
        deploy("first");
        send("first", 10);
        deploy("first second");
        deploy("second third");
        send("second", 7, 11);
        send("third", 8, 11);
        assertThat(order()).isEqualTo("5 5 10 11 11");
        assertThat(job.deadLetters()).hasSize(2);
    }

    @Test
    void aLaterDeployDoesNotMoveASourceThatTheTableHasWaitedFor() {
        send("first", 5);
        deploy("first second");
        send("first", 50);
        deploy("first second");
        send("second", 7, 50);
        assertThat(order()).isEqualTo("5 7 50 50");
        assertThat(job.deadLetters()).isEmpty();
    }
}
