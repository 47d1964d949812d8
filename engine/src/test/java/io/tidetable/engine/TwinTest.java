package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Random epochs, spills, aborts, pins, checkpoints and recoveries, with every retained epoch compared to the naive twin. */
class TwinTest {
    private record Chunk(long epoch, byte[] bytes) {}

    private final TreeMap<Long, NaiveTwin> twins = new TreeMap<>();
    private final TreeSet<Long> pins = new TreeSet<>();
    private final Map<Integer, List<Chunk>> chunks = new HashMap<>();
    private SplittableRandom random;
    private Rig rig;

    /** Of partition 0. */
    private Rows standby;

    private long expiryMillis;
    private long checkpointed;
    private int keys;

    @Property(tries = 120)
    void everyRetainedEpochEqualsTheTwin(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 6) int partitions,
            @ForAll @IntRange(min = 1, max = 1500) int keys,
            @ForAll @IntRange(max = 6) int ttlEpochs,
            @ForAll boolean spills) {
        this.keys = keys;
        random = new SplittableRandom(seed);
        expiryMillis = Rig.time(ttlEpochs);
        checkpointed = 0;
        twins.clear();
        twins.put(0L, new NaiveTwin());
        pins.clear();
        chunks.clear();
        try (Rig opened = new Rig(new ScriptedJob(expiryMillis), partitions, 1 + random.nextInt(partitions))) {
            rig = opened;
            rig.spills = spills;
            if (spills && random.nextBoolean()) rig.engine.coldRows().follow(_ -> random.nextInt(4) > 0);
            if (random.nextBoolean()) rig.memoryBytes = 1L << random.nextInt(8, 17);
            standby = rig.engine.create(0);
            for (int step = 0; step < 50; step++) step();
        }
    }

    private void step() {
        NaiveTwin twin = new NaiveTwin(twins.lastEntry().getValue(), Rig.time(rig.opened + 1));
        if (random.nextInt(4) > 0) feed(twin);
        else twin.expire(expiryMillis);
        if (random.nextInt(6) == 0) rig.abortAfter(random.nextInt(3));
        else commit(twin);

        if (random.nextInt(6) == 0) pins.add(rig.committed);
        pins.removeIf(pin -> random.nextInt(10) == 0);
        if (random.nextInt(5) == 0) checkpoint();
        if (random.nextInt(12) == 0) recover();
        long oldest = Objects.requireNonNullElse(twins.lowerKey(rig.committed), rig.committed);
        twins.keySet().removeIf(epoch -> epoch < oldest && !pins.contains(epoch));
        rig.retain(oldest, checkpointed, pins.stream().mapToLong(pin -> pin).toArray());
        standby.retain(oldest, new long[0], 0);
        if (rig.opened % 3 != 0) rig.tidy();
        twins.forEach(this::compare);
    }

    /** The standby follows in either way, and sometimes swaps roles with the owner. */
    private void commit(NaiveTwin twin) {
        int known = rig.lineage.size();
        twins.put(rig.commit(), twin);
        for (Rig.Lineage entry : rig.lineage.subList(known, rig.lineage.size())) {
            if (entry.outcome().partition() != 0) continue;
            var task = new Program.Task(standby, entry.updates());
            long epoch = entry.epoch();
            List<Long> digests = random.nextInt(3) == 0
                    ? rig.program.follow(epoch, Rig.time(epoch), task, entry.inputs())
                    : rig.program.followInPlace(epoch, Rig.time(epoch), task, entry.inputs());
            assertThat(digests).isEqualTo(entry.outcome().digests());
        }
        if (random.nextInt(10) > 0) return;
        Rows former = rig.rows[0];
        rig.rows[0] = standby;
        standby = former;
        forgetEarlierEpochs();
        checkpointed = 0;
        chunks.clear();
    }

    private void forgetEarlierEpochs() {
        twins.headMap(rig.committed).clear();
        pins.headSet(rig.committed).clear();
    }

    private void feed(NaiveTwin twin) {
        for (int i = random.nextInt(5); i > 0; i--) {
            String key = key();
            if (random.nextBoolean()) {
                rig.update("items", key);
                twin.items.remove(key);
            } else {
                String text = text();
                rig.update("items", key, new RowUpdate.Edit(0, false, Packing.pack(text)));
                twin.set(key, 0, text);
            }
        }
        twin.expire(expiryMillis);
        List<NaiveTwin.Event> events = new ArrayList<>();
        ScriptedJob.Action[] actions = ScriptedJob.Action.values();
        ScriptedJob.Action favourite = actions[random.nextInt(actions.length)];
        for (int batches = 1 + random.nextInt(3); batches > 0; batches--) {
            List<NaiveTwin.Event> batch = Stream.generate(() -> new NaiveTwin.Event(
                            key(),
                            random.nextBoolean() ? favourite : actions[random.nextInt(actions.length)],
                            random.nextInt(300),
                            text(),
                            "next-" + random.nextInt(20),
                            random.nextInt(40) == 0))
                    .limit(random.nextInt(400))
                    .toList();
            rig.send(
                    "events",
                    batch.stream()
                            .map(e -> ScriptedJob.event(e.key(), e.action(), e.number(), e.text(), e.next(), e.fails()))
                            .toArray(byte[][]::new));
            events.addAll(batch);
        }
        twin.run(events);
    }

    private void checkpoint() {
        long since = random.nextInt(4) == 0 ? 0 : checkpointed;
        if (since == 0) chunks.clear();
        for (Rows rows : rig.rows)
            for (byte[] chunk : Rig.drain(rows.checkpoint(since, rig.committed), 1 + random.nextInt(20_000)))
                chunks.computeIfAbsent(rows.partition(), _ -> new ArrayList<>()).add(new Chunk(rig.committed, chunk));
        checkpointed = rig.committed;
    }

    private void recover() {
        int partition = random.nextInt(rig.rows.length);
        rig.rows[partition].close();
        Rows rebuilt = rig.engine.create(partition);
        for (Chunk chunk : chunks.getOrDefault(partition, List.of()))
            rebuilt.restore(rig.catalog, chunk.epoch, chunk.bytes);
        rig.replay(rebuilt, checkpointed);
        rig.rows[partition] = rebuilt;
        forgetEarlierEpochs();
    }

    private void compare(long epoch, NaiveTwin twin) {
        assertThat(rig.scan("items", epoch)).isEqualTo(twin.items);
        assertThat(rig.scan("ordered", epoch)).isEqualTo(twin.ordered);
        assertThat(rig.scan("combined", epoch)).isEqualTo(twin.combined);
        assertThat(rig.scan("dead_letters", epoch)).hasSize(twin.deadLetters);
        for (int i = 0; i < 20; i++) {
            String key = key();
            assertThat(rig.read("items", key, epoch)).isEqualTo(twin.items.get(key));
        }
    }

    private String key() {
        int id = random.nextInt(5) == 0 ? 0 : random.nextInt(keys);
        return id % 97 == 1 ? String.format("%1024d", id) : "k".repeat(id % 12) + id;
    }

    private String text() {
        int length = random.nextInt(random.nextInt(20) == 0 ? 2000 : 40);
        return Character.toString('a' + length % 26).repeat(length);
    }
}
