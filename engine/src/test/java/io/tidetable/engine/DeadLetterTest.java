package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Changes;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Row;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.catalog.UnnamedChanges;
import io.tidetable.wire.frame.Resent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R5. */
class DeadLetterTest {
    private enum Where {
        NOWHERE,
        FILTER,
        FIRST_FOLD,
        MAP_AFTER_FOLD,
        MERGE,
        SECOND_FOLD,
        STACK,
        MEMORY
    }

    /** Counts each event in both tables, unless it is told where to throw. */
    private static Job counting(boolean mended) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            ChoiceField<Where> where = events.choice("where", Where.class);
            IntegerField amount = events.integer("amount", 0);
            Table first = job.table("first");
            IntegerField firstSum = first.integer("sum");
            Table second = job.table("second");
            IntegerField secondSum = second.integer("sum");
            BiConsumer<Tuple, Where> pass = (event, place) -> {
                if (event.get(where) == place && !mended) throw new IllegalStateException("failed at " + place);
            };
            events.filter(event -> {
                        pass.accept(event, Where.FILTER);
                        return true;
                    })
                    .keyBy(key)
                    .fold("one", first, (event, row, context) -> {
                        row.add(firstSum, event.get(amount));
                        context.emit(event);
                        pass.accept(event, Where.FIRST_FOLD);
                        if (event.get(where) == Where.STACK) overflow(row, firstSum);
                        if (event.get(where) == Where.MEMORY) throw new OutOfMemoryError("as told");
                    })
                    .flatMap(events, (event, out) -> {
                        out.emit(event);
                        pass.accept(event, Where.MAP_AFTER_FOLD);
                    })
                    .keyBy(key)
                    .combine((into, from) -> {
                        into.add(amount, from.get(amount));
                        pass.accept(from, Where.MERGE);
                    })
                    .fold("two", second, (event, row, _) -> {
                        row.add(secondSum, event.get(amount));
                        pass.accept(event, Where.SECOND_FOLD);
                    });
        };
    }

    @Test
    void aBundlesEventsCountEachForItselfAndItsDamageStaysInside() {
        try (Rig rig = new Rig(counting(false), 4, 2)) {
            byte[] good = Packing.pack("a", Where.NOWHERE.ordinal(), 1L);
            byte[] many = KafkaEntry.BUNDLE.of(Packing.batch(Collections.nCopies(200, good)));
            byte[] mixed = KafkaEntry.BUNDLE.of(
                    Packing.batch(List.of(good, Packing.pack("a", Where.FILTER.ordinal(), 1L), new byte[] {-1}, good)));
            byte[] cut = Arrays.copyOf(many, many.length - 1);
            rig.send(
                            "events",
                            BatchKind.KAFKA_RECORDS,
                            many,
                            mixed,
                            KafkaEntry.BUNDLE.of(new byte[0]),
                            cut,
                            KafkaEntry.EVENT.of(good))
                    .commit();

            assertThat(rig.read("second", "a")).containsExactly(200L + 2 + 199 + 1);
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(3);
        }
    }

    @Test
    void aFailedRecordChangesNothingAndIsKeptOnceAndCanBeSentAgain() {
        try (Rig rig = new Rig(counting(false), 4, 2)) {
            rig.send(
                    "events",
                    event("a", Where.NOWHERE, 1),
                    event("a", Where.FILTER, 10),
                    event("a", Where.FIRST_FOLD, 100),
                    event("a", Where.MAP_AFTER_FOLD, 1000),
                    event("a", Where.MERGE, 10_000),
                    event("b", Where.SECOND_FOLD, 5));
            rig.commit();
            Map<String, List<Object>> letters = rig.scan("dead_letters", rig.committed);
            rig.recoverAll();

            assertThat(rig.scan("first", rig.committed)).isEqualTo(Map.of("a", List.of(10_001L), "b", List.of(5L)));
            assertThat(rig.scan("second", rig.committed)).isEqualTo(Map.of("a", List.of(1L)));
            assertThat(rig.results.stream()
                            .mapToLong(EpochRun.Result::deadLetters)
                            .sum())
                    .isEqualTo(5);
            letters.forEach(
                    (key, letter) -> assertThat(rig.read("dead_letters", key)).isEqualTo(letter));
            assertThat(letters.values())
                    .extracting(letter ->
                            letter.get(0).toString().replaceAll(".*failed at (\\w+) at DeadLetterTest.java:.*", "$1")
                                    + " " + letter.get(1) + " " + letter.get(2))
                    .containsExactlyInAnyOrder(
                            "FILTER (read) events",
                            "FIRST_FOLD one retry:one",
                            "MAP_AFTER_FOLD one retry:one",
                            "MERGE two retry:two",
                            "SECOND_FOLD two retry:two");

            rig.deploy(counting(true));
            for (List<Object> letter : letters.values())
                rig.send((String) letter.get(2), ((String) letter.get(3)).getBytes(StandardCharsets.ISO_8859_1));
            rig.commit();
            rig.recoverAll();
            for (String table : List.of("first", "second"))
                assertThat(rig.scan(table, rig.committed)).isEqualTo(Map.of("a", List.of(11_111L), "b", List.of(5L)));
        }
    }

    @Test
    void aNewLetterTakesTheKeyOfNoneFromAnotherCluster() {
        try (Rig rig = new Rig(counting(false), 1, 1)) {
            // Each is the first letter of partition 0 in its own cluster's epoch 2: by 0.1.0, and by this.
            List<String> foreign = List.of("0-2-0", "0-2-0-77");
            for (String key : foreign) rig.send("import:dead_letters", Packing.pack(key, "restored"));
            rig.commit();
            rig.send("events", event("a", Where.FILTER, 1), event("a", Where.FIRST_FOLD, 1))
                    .commit();
            rig.recoverAll();
            assertThat(rig.scan("dead_letters", rig.committed))
                    .containsOnlyKeys("0-2-0", "0-2-0-77", "0-2-0-2000", "0-2-1-2000");
            for (String key : foreign) assertThat(rig.read("dead_letters", key)).startsWith("restored");
        }
    }

    @Test
    void anEventThatBreaksItsSchemaIsNamedWithItsOffset() {
        try (Rig rig = new Rig(counting(false), 4, 2)) {
            rig.send(
                    "events",
                    event("", Where.NOWHERE, 1),
                    event("k".repeat(1025), Where.NOWHERE, 1),
                    Packing.pack("a", 99),
                    event("a", Where.NOWHERE, -1),
                    new byte[] {9, 'a'},
                    Packing.pack("short"),
                    Packing.pack("long", 0, 7L, "extra"));
            rig.commit();
            assertThat(rig.scan("first", rig.committed)).isEqualTo(Map.of("short", List.of(0L), "long", List.of(7L)));
            assertThat(rig.scan("dead_letters", rig.committed).values())
                    .extracting(letter -> letter.getFirst().toString().replaceAll(" \\[.*", ""))
                    .containsExactlyInAnyOrder(
                            "offset 0 of stream 'stream': field 'key' must not be empty",
                            "offset 1 of stream 'stream': field 'key' holds at most 1024 bytes, not 1025",
                            "offset 2 of stream 'stream': field 'where' is one of",
                            "offset 3 of stream 'stream': field 'amount' is at least 0, not -1",
                            "offset 4 of stream 'stream': a value is cut short");
        }
    }

    @Test
    void aStackOverflowIsTheRecordsFaultButRunningOutOfMemoryIsNot() {
        try (Rig rig = new Rig(counting(false), 1, 1)) {
            rig.send("events", event("a", Where.NOWHERE, 1), event("a", Where.STACK, 1), event("b", Where.STACK, 1))
                    .commit();
            rig.recoverAll();
            assertThat(rig.scan("first", rig.committed)).isEqualTo(Map.of("a", List.of(1L)));
            assertThat(rig.scan("dead_letters", rig.committed).values())
                    .hasSize(2)
                    .allMatch(letter -> letter.getFirst().toString().contains("StackOverflowError"));
            assertThatThrownBy(() ->
                            rig.send("events", event("a", Where.MEMORY, 1)).commit())
                    .isInstanceOf(OutOfMemoryError.class);
        }
    }

    @Property(tries = 300)
    void anyBytesAreFoldedOrKept(
            @ForAll @Size(max = 20) List<@Size(max = 14) byte[]> events, @ForAll @Size(max = 30) byte[] unframed) {
        try (Rig rig = new Rig(new ScriptedJob(0), 2, 1)) {
            rig.send("events", events.toArray(byte[][]::new))
                    .send("import:items", events.toArray(byte[][]::new))
                    .commit();
            long arrived = rig.results.getFirst().outcomes().stream()
                    .mapToLong(EpochRun.Outcome::records)
                    .sum();
            assertThat(arrived).isGreaterThanOrEqualTo(2L * events.size());
            rig.sendBatch("events", unframed).commit();
            rig.recoverAll();
        }
    }

    private static void overflow(Row row, IntegerField field) {
        row.add(field, 1);
        if (row.exists()) overflow(row, field);
    }

    private enum Kind {
        PLAY,
        LIKE
    }

    private enum LaterKind {
        SHARE,
        LIKE,
        PLAY
    }

    @Test
    void aResentLetterGoesInTheEpochThatAppliesIt() {
        try (Rig rig = new Rig(counting(false), 4, 2)) {
            rig.send("events", event("a", Where.FILTER, 1), event("a", Where.SECOND_FOLD, 10))
                    .commit();
            rig.deploy(counting(true));
            resend(rig).abortAfter(1);
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(2);
            resend(rig).commit();
            rig.recoverAll();
            assertThat(rig.scan("dead_letters", rig.committed)).isEmpty();
            for (String table : List.of("first", "second"))
                assertThat(rig.read(table, "a")).containsExactly(11L);
        }
    }

    /** The third edition is mended. From the second on, changes have one more field, in front of the other. */
    private static Job totalling(int edition) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            IntegerField amount = events.integer("amount");
            Table rows = job.table("rows");
            IntegerField last = rows.integer("last");
            events.keyBy(key).fold("keep", rows, (event, row, _) -> row.set(last, event.get(amount)));
            Changes changes = rows.changes();
            if (edition > 1) changes.before(last);
            IntegerField after = changes.after(last);
            Table totals = job.table("totals");
            IntegerField sum = totals.integer("sum");
            changes.filter(change -> {
                        if (edition < 3 && change.get(after) == 13) throw new IllegalStateException("unlucky");
                        return true;
                    })
                    .keyBy(changes.key())
                    .fold("total", totals, (change, row, _) -> row.add(sum, change.get(after)));
        };
    }

    @Test
    void aChangeThatFailedIsTakenAgainByAJobThatAsksForOtherFields() {
        try (Rig rig = new Rig(totalling(1), 4, 2)) {
            rig.send("events", Packing.pack("a", 1L), Packing.pack("a", 13L), Packing.pack("a", 2L))
                    .commit();
            resend(rig, true).commit();
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(1);
            rig.deploy(totalling(2));
            rig.send("events", Packing.pack("a", 13L)).commit();
            assertThat(rig.read("totals", "a")).containsExactly(3L);

            rig.deploy(totalling(3));
            resend(rig, true).commit();
            rig.recoverAll();
            assertThat(rig.read("totals", "a")).containsExactly(29L);
            assertThat(rig.scan("dead_letters", rig.committed)).isEmpty();
        }
    }

    /** A ban is copied to one table, and from there to another. The step of that number throws on a ban. */
    private static Job mirroring(int broken) {
        return job -> {
            Table accounts = job.table("accounts");
            IntegerField banned = accounts.integer("banned");
            Changes changes = accounts.changes();
            IntegerField after = changes.after(banned);
            Flow flow = changes.filter(change -> {
                if (broken == 0 && change.get(after) == 1) throw new IllegalStateException("a bug");
                return true;
            });
            for (int step : List.of(1, 2)) {
                Table mirror = job.table("mirror" + step);
                IntegerField blocked = mirror.integer("blocked");
                flow = flow.keyBy(changes.key()).fold("copy" + step, mirror, (change, row, context) -> {
                    if (broken == step && change.get(after) == 1) throw new IllegalStateException("a bug");
                    row.set(blocked, change.get(after));
                    context.emit(change);
                });
            }
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aChangeStaysALetterUntilItsOrderIsAccepted(int broken) {
        try (Rig rig = new Rig(mirroring(broken), 4, 2)) {
            rig.send("import:accounts", Packing.pack("ann", 1L)).commit();
            rig.send("import:accounts", Packing.pack("ann", 0L)).commit();
            rig.deploy(mirroring(-1));

            assertThat(rig.scan("dead_letters", resend(rig).commit())).hasSize(1);
            assertThat(rig.read("mirror2", "ann")).containsExactly(0L);

            assertThat(rig.scan("dead_letters", resend(rig, true).commit())).isEmpty();
            assertThat(rig.read("mirror2", "ann")).containsExactly(1L);
        }
    }

    @Test
    void soIsOneThatFailedInAJobThatTheFifthReleaseDeployed() {
        assertThat(totalAfterUpgrade(0)).containsExactly(14L);
    }

    /** The job that made it is gone, and with it the names of its values. */
    @Test
    void expectedToFailSoIsOneOfAJobThatTheFifthReleaseReplaced() {
        List<Object> total = totalAfterUpgrade(1);
        assertThatThrownBy(() -> assertThat(total).containsExactly(14L)).isInstanceOf(AssertionError.class);
    }

    /** As {@link #mirroring}, but the bans come from another job. A source of its own has a stage that always fails with it. */
    private static Job following(int broken) {
        return job -> {
            Source bans = job.follow("bans");
            StringField key = bans.key("key");
            IntegerField banned = bans.integer("banned");
            Flow flow = broken == 1
                    ? bans
                    : bans.filter(ban -> {
                        if (broken == 0 && ban.get(banned) == 1) throw new IllegalStateException("a bug");
                        return true;
                    });
            for (int step : List.of(1, 2)) {
                Table mirror = job.table("mirror" + step);
                IntegerField blocked = mirror.integer("blocked");
                flow = flow.keyBy(key).fold("copy" + step, mirror, (ban, row, context) -> {
                    if (broken == step && ban.get(banned) == 1) throw new IllegalStateException("a bug");
                    row.set(blocked, ban.get(banned));
                    context.emit(ban);
                });
            }
            Source own = job.source("own");
            own.keyBy(own.key("key")).fold("note", job.table("notes"), (_, _, _) -> {
                if (broken >= 0) throw new IllegalStateException("a bug");
            });
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aRecordOfAFollowedOutputStaysALetterUntilItsOrderIsAccepted(int broken) {
        try (Rig rig = new Rig(following(broken), 4, 2)) {
            rig.send("bans", Packing.pack("ann", 1L))
                    .send("own", Packing.pack("bob"))
                    .commit();
            assertThat(rig.scan(
                            "dead_letters",
                            rig.send("bans", Packing.pack("ann", 0L)).commit()))
                    .hasSize(2);
            rig.deploy(following(-1));

            assertThat(rig.scan("dead_letters", resend(rig).commit())).hasSize(1);
            assertThat(rig.read("mirror2", "ann")).containsExactly(0L);

            assertThat(rig.scan("dead_letters", resend(rig, true).commit())).isEmpty();
            assertThat(rig.read("mirror2", "ann")).containsExactly(1L);
        }
    }

    /** The catalog has no source that keeps the fields of changes. The running job began that many epochs after the letter's. */
    private static List<Object> totalAfterUpgrade(int epochsLater) {
        try (Rig rig = new Rig(totalling(1), 4, 2)) {
            rig.catalog = rig.catalog.withSchemas(
                    rig.catalog.tables(),
                    rig.catalog.sources().stream()
                            .filter(source -> !source.name().startsWith("retry:changes:"))
                            .toList());
            rig.program = rig.engine.load(new JobSpec(new byte[0], List.of()), rig.catalog, rig.rows.length);
            rig.send("events", Packing.pack("a", 1L), Packing.pack("a", 13L)).commit();
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(1);

            rig.catalog = rig.engine.nameChanges(
                    new JobSpec(new byte[0], List.of()), rig.catalog, rig.committed + epochsLater);
            rig.deploy(totalling(3));
            resend(rig, true).commit();
            return rig.read("totals", "a");
        }
    }

    @Test
    void aResentEventIsHeldToItsSourcesRulesAndAStagesRecordIsNot() {
        try (Rig rig = new Rig(refunding(false), 4, 2)) {
            rig.send("payments", Packing.pack("ann", "shop", 5L), Packing.pack("ann", "shop", -1L))
                    .commit();
            rig.deploy(refunding(true));
            resend(rig).commit();
            assertThat(rig.read("shops", "shop")).containsExactly(-5L);
            assertThat(rig.scan("dead_letters", rig.committed).values())
                    .singleElement()
                    .satisfies(
                            letter -> assertThat(letter.getFirst()).asString().contains("is at least 0"));
        }
    }

    @Test
    void aResentRecordIsConvertedByNamesOrElseItsLetterStays() {
        try (Rig rig = new Rig(noting(Kind.class, 8, "note", false), 4, 2)) {
            rig.send("events", Packing.pack("a", "ok"), Packing.pack("b", "too long"))
                    .commit();
            rig.deploy(noting(Kind.class, 8, "renamed", true));
            resend(rig).commit();
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(2);
            rig.deploy(noting(LaterKind.class, 4, "note", true));
            resend(rig).commit();
            assertThat(rig.scan("notes", rig.committed)).isEqualTo(Map.of("a", List.of("PLAY ok")));
            assertThat(rig.scan("dead_letters", rig.committed).values())
                    .singleElement()
                    .satisfies(letter -> assertThat(letter.get(1)).isEqualTo("note"));
        }
    }

    /** The second stage gets records that no sender could send: with no customer, and with negative cents. */
    private static Job refunding(boolean mended) {
        return job -> {
            Source payments = job.source("payments");
            StringField customer = payments.key("customer");
            StringField shop = payments.key("shop");
            IntegerField cents = payments.integer("cents", 0);
            Table shops = job.table("shops");
            IntegerField sum = shops.integer("sum");
            payments.keyBy(customer)
                    .fold("pay", job.table("customers"), (payment, _, context) -> {
                        var refund = context.blank();
                        refund.set(shop, payment, shop);
                        refund.set(cents, -payment.get(cents));
                        context.emit(refund);
                    })
                    .keyBy(shop)
                    .fold("refund", shops, (refund, row, _) -> {
                        if (!mended) throw new IllegalStateException();
                        row.add(sum, refund.get(cents));
                    });
        };
    }

    private static <E extends Enum<E>> Job noting(Class<E> kinds, int size, String field, boolean mended) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            StringField text = events.string("text");
            var mapped = job.schema("mapped");
            StringField mappedKey = mapped.string("key");
            ChoiceField<E> kind = mapped.choice("kind", kinds);
            StringField note = mapped.string(field, size);
            Table notes = job.table("notes");
            StringField last = notes.string("last");
            events.map(mapped, (event, out) -> {
                        out.set(mappedKey, event, key);
                        out.set(note, event, text);
                    })
                    .keyBy(mappedKey)
                    .fold("note", notes, (record, row, _) -> {
                        if (!mended) throw new IllegalStateException();
                        row.set(last, record.get(kind) + " " + record.get(note));
                    });
        };
    }

    static Rig resend(Rig rig) {
        return resend(rig, false);
    }

    static Rig resend(Rig rig, boolean outOfOrder) {
        return rig.send(
                "import:dead_letters",
                BatchKind.RESENT_LETTERS,
                rig.scan("dead_letters", rig.committed).entrySet().stream()
                        .map(letter -> Resent.entryOf(
                                Packing.utf8(letter.getKey()),
                                (String) letter.getValue().get(1),
                                sourceOf(letter.getValue(), rig),
                                ((String) letter.getValue().get(3)).getBytes(StandardCharsets.ISO_8859_1),
                                outOfOrder,
                                false,
                                ""))
                        .toArray(byte[][]::new));
    }

    private static String sourceOf(List<Object> letter, Rig rig) {
        String named = (String) letter.get(2);
        return named.isEmpty()
                ? UnnamedChanges.source(rig.catalog, (String) letter.get(1), rig.committed)
                        .orElse("")
                : named;
    }

    private static byte[] event(String key, Where where, long amount) {
        return Packing.pack(key, where.ordinal(), amount);
    }
}
