package io.tidetable.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Condition.Comparison;
import io.tidetable.wire.Projection;
import io.tidetable.wire.Reply;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.Selection;
import io.tidetable.wire.TopRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters, orders and hints give what filtering and sorting a scan gives. */
class TableReaderTest {
    private static final int SCORE = 0, RATIO = 1, NAME = 2, FLAG = 3;
    private static final List<Double> RATIOS =
            List.of(0.0, -0.0, 1.5, -1.5, -2.5, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE);
    private static final List<String> NAMES =
            List.of("", "a", "a\0", "\u00ff", "long name", "long names", "long naked");

    @AutoClose
    private final Rig rig = new Rig(TableReaderTest::players, 1, 1);

    /** A negative multiple of 5 deletes the row, and a multiple of 11 fails after it has written. */
    private static void players(JobBuilder job) {
        var moves = job.source("moves");
        var player = moves.key("player");
        var points = moves.integer("points");
        Table players = job.table("players").expireAfter(Duration.ofMillis(Rig.time(20) - Rig.time(0)));
        var score = players.integer("score");
        players.rankBy(score).rankBy(players.real("ratio"));
        players.string("name", 2000);
        players.bool("flag");
        moves.keyBy(player).fold("play", players, (move, row, _) -> {
            row.add(score, move.get(points));
            if (move.get(points) % 11 == 0) throw new IllegalStateException();
            if (move.get(points) < 0 && move.get(points) % 5 == 0) row.delete();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void answersAreExactThroughFallsDeletesExpiryAbortsAndPins(int seed) {
        var random = new Random(seed);
        List<Long> committed = new ArrayList<>(List.of(rig.commit()));
        long pin = committed.getFirst();
        int byHints = 0;
        for (int turn = 0; turn < 150; turn++) {
            write(random);
            if (random.nextInt(5) == 0) rig.abortAfter(1);
            else committed.add(rig.commit());
            if (committed.size() > 3) committed.removeFirst();
            if (random.nextInt(10) == 0) pin = rig.committed;
            rig.retain(committed.getFirst(), committed.getFirst(), pin);
            if (random.nextInt(40) == 0) rig.deploy(TableReaderTest::players);
            for (long epoch : List.of(pin, committed.getFirst(), committed.getLast()))
                if (random.nextBoolean() && checkTop(random, epoch)) byHints++;
        }
        assertThat(byHints).isGreaterThan(30);
    }

    @Test
    void hintsAreBuiltAgainOnceTheirRowsHaveFallen() {
        var order = new TopRows.Order(SCORE, true);
        List<Boolean> sufficed = new ArrayList<>();
        for (long base : List.of(10_000L, 0L, 0L)) {
            for (int i = 0; i < 500; i++) rig.update("players", "p" + i, set(SCORE, base + i));
            TableReader reader = reader(List.of(), rig.commit());
            var top = new TopRows(order, 3);
            sufficed.add(fill(reader, order, top, true));
            assertThat(keys(top)).containsExactly("p499", "p498", "p497");
        }
        assertThat(sufficed).containsExactly(true, false, true);
    }

    @Test
    void anUpdatesThresholdIsJudgedInLogOrderAndAgainInAReplay() {
        var whileLow = RowUpdate.Edit.of(new Condition(SCORE, Comparison.LESS, Packing.pack(3L)));
        for (int i = 0; i < 5; i++)
            rig.update("players", "ann", whileLow, new RowUpdate.Edit(SCORE, true, Packing.pack(1L)));
        rig.commit();
        assertThat(rig.read("players", "ann").get(SCORE)).isEqualTo(3L);
        rig.recoverAll();
        assertThat(rig.read("players", "ann").get(SCORE)).isEqualTo(3L);
    }

    private void write(Random random) {
        for (int i = random.nextInt(120); i > 0; i--) {
            String key = "p" + random.nextInt(600);
            int field = random.nextInt(8);
            if (field > FLAG) rig.send("moves", Packing.pack(key, random.nextLong(-300, 300)));
            else rig.update("players", key, set(field, valueOf(field, random)));
        }
    }

    private static RowUpdate.Edit set(int field, Object value) {
        return new RowUpdate.Edit(field, false, Packing.pack(value));
    }

    private static Object valueOf(int field, Random random) {
        return switch (field) {
            case SCORE ->
                random.nextInt(99) == 0 ? Long.MAX_VALUE / 2 * random.nextInt(-1, 2) : random.nextLong(-50, 50);
            case RATIO -> random.nextBoolean() ? random.nextGaussian() : RATIOS.get(random.nextInt(RATIOS.size()));
            case NAME -> NAMES.get(random.nextInt(NAMES.size())).repeat(random.nextInt(4) == 0 ? 150 : 1);
            default -> random.nextBoolean();
        };
    }

    /** Returns whether the hints sufficed. */
    private boolean checkTop(Random random, long epoch) {
        Map<String, List<Object>> rows = rig.scan("players", epoch);
        List<Condition> where = new ArrayList<>();
        while (random.nextInt(3) == 0) {
            int field = random.nextInt(4);
            Object value = valueOf(field, random);
            Comparison comparison = Comparison.values()[random.nextInt(5)];
            where.add(new Condition(field, comparison, Packing.pack(value)));
            rows.values()
                    .removeIf(row -> isNaN(row.get(field)) != isNaN(value)
                            || !comparison.accepts(compare(row.get(field), value)));
        }
        TableReader reader = reader(where, epoch);
        Map<String, List<Object>> listed = new HashMap<>();
        for (var part = new Reply.Part(new byte[0], 0); !part.isLast(); rig.addPage("players", part.rows(), listed))
            part = reader.read(part.next(), 1000);
        assertThat(listed).isEqualTo(rows);

        var order = new TopRows.Order(Math.max(0, random.nextInt(-3, 4)), random.nextBoolean());
        int limit = random.nextInt(6) == 0 ? 1000 : random.nextInt(1, 5);
        var top = new TopRows(order, limit);
        boolean byHints = fill(reader, order, top, order.field() <= RATIO);
        Comparator<Object> ascending = TableReaderTest::compare;
        Comparator<Object> values = Comparator.comparing(TableReaderTest::isNaN)
                .thenComparing(order.descending() ? ascending.reversed() : ascending);
        assertThat(keys(top))
                .isEqualTo(rows.entrySet().stream()
                        .sorted(Map.Entry.comparingByKey())
                        .sorted(Comparator.comparing(row -> row.getValue().get(order.field()), values))
                        .limit(limit)
                        .map(Map.Entry::getKey)
                        .toList());
        return byHints;
    }

    private static boolean fill(TableReader reader, TopRows.Order order, TopRows top, boolean hinted) {
        for (boolean more = hinted; more; ) more = reader.buildHints(order, 12);
        reader.offerHinted(order, top);
        if (reader.hintsSuffice(top)) return true;
        for (long rank = 0; rank != Reply.Part.END; ) rank = reader.offer(order, rank, top);
        return false;
    }

    private TableReader reader(List<Condition> where, long epoch) {
        return rig.rows[0].reader(
                new Selection(1, where, new byte[0], Projection.ALL, false), epoch, Rig.time(epoch), Long.MAX_VALUE);
    }

    private static List<String> keys(TopRows top) {
        return top.entries().stream()
                .map(entry -> new String(entry.key(), UTF_8))
                .toList();
    }

    private static boolean isNaN(Object value) {
        return value instanceof Double real && real.isNaN();
    }

    private static int compare(Object a, Object b) {
        return switch (a) {
            case Long number -> number.compareTo((Long) b);
            case Double real -> Double.compare(real + 0.0, (Double) b + 0.0);
            case String text -> text.compareTo((String) b);
            default -> ((Boolean) a).compareTo((Boolean) b);
        };
    }
}
