package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.Output;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class OutputsTest {
    /** Each event's value goes to the output "echo" under the event's key. */
    private static final Job ECHO = job -> {
        job.table("unused");
        Source events = job.source("events");
        StringField key = events.string("key");
        StringField text = events.string("text", 100_000);
        Output echo = job.output("echo", Duration.ofSeconds(job.intParameter("keep", 60)));
        if (job.intParameter("wider", 0) > 0) echo.integer("added");
        StringField echoed = echo.string("text", 100_000);
        events.sendTo(echo, (event, record) -> {
            record.set(echo.key(), event, key);
            record.set(echoed, event, text);
        });
    };

    private static void send(JobTester job, String key, String text) {
        job.send("events", Map.of("key", key, "text", text));
    }

    private static List<String> texts(JobTester job) {
        return job.output("echo").stream()
                .map(record -> record.fields().getString("text"))
                .toList();
    }

    @Test
    void keepsEachKeysRecordsInOrderAcrossChunksAndEpochs() {
        try (JobTester job = new JobTester(ECHO)) {
            Map<String, List<String>> sent = new HashMap<>();
            for (int i = 0; i < 900; i++) {
                String text = i + "x".repeat(i % 100 == 0 ? 90_000 : i);
                send(job, "k" + i % 40, text);
                sent.computeIfAbsent("k" + i % 40, _ -> new ArrayList<>()).add(text);
                if (i % 300 == 299) job.runEpoch();
            }

            List<OutputRecord> records = job.output("echo");
            assertThat(records).extracting(OutputRecord::epoch).isSorted().containsOnly(1L, 2L, 3L);
            assertThat(records.stream()
                            .collect(Collectors.groupingBy(
                                    OutputRecord::key,
                                    Collectors.mapping(
                                            record -> record.fields().getString("text"), Collectors.toList()))))
                    .isEqualTo(sent);
        }
    }

    @Test
    void dropsRecordsInOrderEvenAfterTheirTimeIsShortened() {
        try (JobTester job = new JobTester(ECHO)) {
            send(job, "a", "long");
            job.deploy(ECHO, Map.of("keep", "1"));
            send(job, "a", "short");
            job.runEpoch().advance(Duration.ofSeconds(50)).runEpoch();
            assertThat(texts(job)).containsExactly("long", "short");

            job.advance(Duration.ofSeconds(10));
            send(job, "a", "new");
            assertThat(texts(job.runEpoch())).containsExactly("new");
        }
    }

    @Test
    void recordsOfOtherShardsAreDroppedInOrderToo() {
        try (JobTester job = new JobTester(ECHO)) {
            send(job, "a", "long");
            job.runEpoch().advance(Duration.ofSeconds(20)).runEpoch();
            job.deploy(ECHO, Map.of("keep", "5")).deploy(ECHO, Map.of("keep", "1"));
            for (int i = 0; i < 20; i++) send(job, "k" + i, "short");
            assertThat(texts(job.runEpoch().advance(Duration.ofSeconds(30)).runEpoch()))
                    .contains("long")
                    .hasSize(21);
            assertThat(texts(job.advance(Duration.ofSeconds(10)).runEpoch())).isEmpty();
        }
    }

    @Test
    void aShorterTimeHoldsAtOnceIfNoRecordIsKept() {
        try (JobTester job = new JobTester(ECHO)) {
            job.runEpoch().deploy(ECHO, Map.of("keep", "1"));
            send(job, "a", "short");
            assertThat(texts(job.runEpoch().advance(Duration.ofSeconds(2)).runEpoch()))
                    .isEmpty();
        }
    }

    @Test
    void oldRecordsKeepTheirMeaningWhenADeployAddsAField() {
        try (JobTester job = new JobTester(ECHO)) {
            send(job, "a", "old");
            job.deploy(ECHO, Map.of("wider", "1"));
            send(job, "a", "new");

            assertThat(job.runEpoch().output("echo"))
                    .extracting(record -> record.fields().values())
                    .containsExactly(List.of("a", "old", 0L), List.of("a", "new", 0L));
        }
    }

    @Test
    void aRecordWithoutAKeyIsADeadLetter() {
        try (JobTester job = new JobTester(ECHO)) {
            send(job, "", "nobody's");

            assertThat(job.runEpoch().output("echo")).isEmpty();
            assertThat(job.deadLetters().getFirst().getString("cause")).contains("output 'echo' needs a key");
        }
    }

    @Test
    void aRecordHasNoFieldThatItsJobHadDropped() {
        Job bans = job -> {
            var verdicts = job.source("verdicts");
            var viewer = verdicts.key("viewer");
            var output = job.output("bans", Duration.ofMinutes(1));
            output.bool(job.parameter("field", "banned"));
            verdicts.sendTo(output, (verdict, ban) -> ban.set(output.key(), verdict, viewer));
        };
        try (var tester = new JobTester(bans)) {
            for (String next : List.of("is_banned", "banned")) {
                tester.send("verdicts", Map.of("viewer", "ann")).runEpoch();
                tester.deploy(bans, Map.of("field", next));
            }
            assertThat(tester.output("bans").getFirst().fields().getBoolean("banned"))
                    .isFalse();
            assertThatThrownBy(() -> tester.output("bans").getLast().fields().getBoolean("banned"))
                    .isInstanceOf(UnknownNameException.class);
        }
    }

    @Test
    void onlyTheJobWritesToAnOutput() {
        try (JobTester job = new JobTester(ECHO)) {
            assertThatThrownBy(() -> job.update(Update.of("output:echo", "0").set("first", 7)))
                    .hasMessageContaining("only the job");
        }
    }

    @Test
    void refusesAFlowOfAnotherSchema() {
        assertThatThrownBy(() ->
                        new JobTester(job -> job.source("events").sendTo(job.output("o", Duration.ofHours(1)))))
                .hasMessage("source 'events' has records of source 'events', so it needs a map to output 'o'");
    }
}
