package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.Changes;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Output;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ChangesTest {
    /** Accounts are written in the second round, so that an update's change is a round older than a fold's. */
    private static final Job ACCOUNTS = job -> {
        Source events = job.source("events");
        StringField key = events.key("key");
        IntegerField amount = events.integer("amount");
        Table accounts = job.table("accounts").expireAfter(Duration.ofMinutes(1));
        IntegerField balance = accounts.integer("balance");
        IntegerField visits = accounts.integer("visits");
        events.keyBy(key)
                .lookUp("pass", job.table("empty"), (event, _, out) -> out.emit(event))
                .keyBy(key)
                .fold("pay", accounts, (event, row, _) -> {
                    row.add(visits, 1);
                    row.add(balance, event.get(amount));
                    if (row.get(balance) < 0) throw new IllegalStateException("overdrawn");
                });

        Changes changes = accounts.changes();
        IntegerField before = changes.before(balance);
        IntegerField after = changes.after(balance);
        Output log = job.output("log", Duration.ofDays(1));
        StringField what = log.string("what");
        changes.sendTo(log, (change, record) -> {
            if (change.get(after) == 13) throw new IllegalStateException("unlucky");
            record.set(log.key(), change, changes.key());
            record.set(
                    what,
                    "%s %s>%s"
                            .formatted(
                                    change.get(changes.cause()),
                                    change.get(changes.existed()) ? change.get(before) : "none",
                                    change.get(changes.exists()) ? change.get(after) : "none"));
        });
    };

    private final JobTester job = new JobTester(ACCOUNTS);

    @AfterEach
    void close() {
        job.close();
    }

    /** The tester gives each partition that an epoch changes a new owner. */
    @Test
    void everyExpiryIsReportedWhileInputGoesOn() {
        for (int key = 0; key < 1000; key++) pay("old" + key, 1);
        job.runEpoch().advance(Duration.ofMinutes(1));
        for (int epoch = 0; epoch < 128; epoch++) {
            for (int key = 0; key < 20; key++) pay("busy" + key, 0);
            job.runEpoch();
        }
        assertThat(job.output("log").stream()
                        .filter(record -> record.fields().getString("what").startsWith("EXPIRY"))
                        .count())
                .isEqualTo(1000);
    }

    private JobTester pay(String key, int amount) {
        return job.send("events", Map.of("key", key, "amount", amount));
    }

    private List<String> log() {
        return job.output("log").stream()
                .map(record -> record.fields().getString("what"))
                .toList();
    }

    @Test
    void reportsFoldsAndUpdatesInTheOrderInWhichTheyTookEffect() {
        pay("a", 5).runEpoch();
        pay("a", 1).update(Update.of("accounts", "a").add("balance", 2));
        pay("a", 1).runEpoch();
        job.update(Update.of("accounts", "a").delete()).runEpoch();

        assertThat(log()).containsExactly("FOLD none>5", "UPDATE 5>7", "FOLD 7>8", "FOLD 8>9", "UPDATE 9>none");
    }

    @Test
    void leavesOutWritesThatFailOrChangeNoNamedField() {
        pay("a", 5).runEpoch();
        pay("a", 0);
        pay("a", -6);
        job.update(Update.of("accounts", "a").add("balance", Long.MAX_VALUE));
        job.update(Update.of("accounts", "missing").delete()).runEpoch();

        assertThat(log()).containsExactly("FOLD none>5");
        assertThat(job.row("accounts", "a").getLong("visits")).isEqualTo(2);
    }

    @Test
    void reportsAnExpiryOnceThoughThePartitionIsRebuiltAfterEachEpoch() {
        pay("a", 5).runEpoch().advance(Duration.ofMinutes(2));
        for (int epoch = 0; epoch < 5; epoch++) job.runEpoch();

        assertThat(log()).containsExactly("FOLD none>5", "EXPIRY 5>none");
    }

    @Test
    void reportsAnExpiryBeforeTheWriteThatMakesTheRowAgain() {
        for (int key = 0; key < 2000; key++) pay("k" + key, 5);
        job.runEpoch().advance(Duration.ofMinutes(2));
        for (int key = 0; key < 2000; key += 2) pay("k" + key, 1);
        for (int key = 1; key < 2000; key += 4)
            job.update(Update.of("accounts", "k" + key).set("balance", 2));
        // The search for expired rows starts again each time that a partition is rebuilt.
        for (int epoch = 0; epoch < 400; epoch++) job.runEpoch();

        Map<String, String> byKey = job.output("log").stream()
                .collect(Collectors.toMap(
                        OutputRecord::key, record -> record.fields().getString("what"), (a, b) -> a + ", " + b));
        for (int key = 0; key < 2000; key++) {
            String then = key % 2 == 0
                    ? ", FOLD none>1, EXPIRY 1>none"
                    : key % 4 == 1 ? ", UPDATE none>2, EXPIRY 2>none" : "";
            assertThat(byKey.get("k" + key)).isEqualTo("FOLD none>5, EXPIRY 5>none" + then);
        }
    }

    @Test
    void aChangeThatTheJobFailsOnIsADeadLetterAndTheRowStands() {
        pay("a", 13).runEpoch();

        assertThat(log()).isEmpty();
        assertThat(job.row("accounts", "a").getLong("balance")).isEqualTo(13);
        assertThat(job.deadLetters().getFirst().getString("cause")).contains("key 'a'", "unlucky");
    }

    @Test
    void copiesFieldsOfEveryType() {
        Job everyType = builder -> {
            Table table = builder.table("t");
            DoubleField real = table.real("real");
            BooleanField bool = table.bool("bool");
            StringField text = table.string("text");
            BytesField bytes = table.bytes("bytes", 8);
            FloatsField floats = table.floats("floats", 2);
            ChoiceField<Changes.Cause> choice = table.choice("choice", Changes.Cause.class);
            Changes changes = table.changes();
            List<Function<Tuple, Object>> readers = new ArrayList<>();
            for (boolean after : new boolean[] {false, true}) {
                DoubleField r = after ? changes.after(real) : changes.before(real);
                BooleanField b = after ? changes.after(bool) : changes.before(bool);
                StringField t = after ? changes.after(text) : changes.before(text);
                BytesField y = after ? changes.after(bytes) : changes.before(bytes);
                FloatsField f = after ? changes.after(floats) : changes.before(floats);
                ChoiceField<Changes.Cause> c = after ? changes.after(choice) : changes.before(choice);
                readers.add(of -> List.of(of.get(r), of.get(b), of.get(t), of.byteAt(y, 1), of.get(f, 1), of.get(c)));
            }
            Output log = builder.output("log", Duration.ofDays(1));
            changes.sendTo(
                    log,
                    (change, record) -> record.set(
                            log.key(),
                            readers.get(0).apply(change) + ">" + readers.get(1).apply(change)));
        };
        try (JobTester tester = new JobTester(everyType)) {
            tester.update(Update.of("t", "a")
                            .set("real", 1.5)
                            .set("bool", true)
                            .set("text", "é")
                            .set("bytes", new byte[] {1, 2})
                            .set("floats", new float[] {3, 4})
                            .set("choice", "expiry"))
                    .runEpoch();

            assertThat(tester.output("log"))
                    .extracting(OutputRecord::key)
                    .containsExactly("[0.0, false, , 0, 0.0, FOLD]>[1.5, true, é, 2, 4.0, EXPIRY]");
        }
    }

    @Test
    void refusesChangesThatLeadBackIntoTheirTable() {
        assertThatThrownBy(() -> new JobTester(builder -> {
                    Table table = builder.table("t");
                    table.changes().keyBy(table.changes().key()).fold("again", table, (_, _, _) -> {});
                }))
                .hasMessageContaining("stage 'again' folds into table 't' after changes()");
    }
}
