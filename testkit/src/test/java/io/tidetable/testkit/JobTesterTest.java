package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.client.Update;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class JobTesterTest {
    @Test
    void runsEventsUpdatesAndDeploys() {
        try (JobTester job = new JobTester(adding(() -> 1))) {
            job.update(Update.of("sums", "a").set("sum", 10))
                    .send("events", Map.of("key", "a"))
                    .runEpoch();
            job.send("events", Map.of("key", "a")).deploy(adding(() -> 100), Map.of());
            job.send("events", Map.of("key", "a")).runEpoch();
            assertThat(job.row("sums", "a").getLong("sum")).isEqualTo(112);
        }
    }

    @Test
    void aCopyIsFedBeforeTheEpochsEventsLookItUp() {
        Job following = job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            Table copy = job.copyOf("accounts", "copy");
            IntegerField balance = copy.integer("balance");
            Table sums = job.table("sums");
            IntegerField sum = sums.integer("sum");
            events.keyBy(key)
                    .lookUp("find", copy, (event, row, context) -> {
                        if (row.get(balance) == 5) context.emit(event);
                    })
                    .keyBy(key)
                    .fold("count", sums, (_, row, _) -> row.add(sum, 1));
        };
        try (JobTester job = new JobTester(following)) {
            job.send("events", Map.of("key", "a"))
                    .feed("copy", "a", Map.of("balance", 5))
                    .send("events", Map.of("key", "a"))
                    .runEpoch();
            assertThat(job.row("sums", "a").getLong("sum")).isEqualTo(2);
        }
    }

    @Test
    void showsDeadLettersWhenARowIsMissing() {
        try (JobTester job = new JobTester(adding(() -> Long.parseLong("many")))) {
            job.send("events", Map.of("key", "a")).runEpoch();
            assertThat(job.deadLetters())
                    .singleElement()
                    .matches(letter -> letter.getString("stage").equals("add"));
            assertThatThrownBy(() -> job.row("sums", "a")).hasMessageContaining("NumberFormatException");
        }
    }

    @Test
    void failsAFoldThatReadsTheClockOrKeepsItsOwnState() {
        for (LongSupplier amount :
                List.<LongSupplier>of(System::currentTimeMillis, new AtomicLong()::incrementAndGet)) {
            try (JobTester job = new JobTester(adding(amount))) {
                assertThatThrownBy(() -> job.send("events", Map.of("key", "a")).runEpoch())
                        .hasMessageContaining("not deterministic");
            }
        }
    }

    @Test
    void failsAFilterOrAnEmitThatRollsDice() {
        for (boolean inFilter : List.of(true, false)) {
            Random dice = new Random(1);
            Job rolling = job -> {
                Source events = job.source("events");
                StringField key = events.key("key");
                Table seen = job.table("seen");
                IntegerField count = seen.integer("count");
                Table sums = job.table("sums");
                IntegerField sum = sums.integer("sum");
                events.filter(_ -> !inFilter || dice.nextBoolean())
                        .keyBy(key)
                        .fold("see", seen, (event, row, context) -> {
                            row.add(count, 1);
                            if (inFilter || dice.nextBoolean()) context.emit(event);
                        })
                        .keyBy(key)
                        .fold("add", sums, (_, row, _) -> row.add(sum, 1));
            };
            try (JobTester job = new JobTester(rolling)) {
                for (int i = 0; i < 20; i++) job.send("events", Map.of("key", "k" + i));
                assertThatThrownBy(job::runEpoch).hasMessageContainingAll("not deterministic", "sums");
            }
        }
    }

    private static Job adding(LongSupplier amount) {
        return job -> {
            Source events = job.source("events");
            Table sums = job.table("sums");
            IntegerField sum = sums.integer("sum");
            events.keyBy(events.key("key")).fold("add", sums, (_, row, _) -> row.add(sum, amount.getAsLong()));
        };
    }
}
