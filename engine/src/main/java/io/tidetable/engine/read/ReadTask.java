package io.tidetable.engine.read;

import io.tidetable.api.IntegerField;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.flow.Pipe;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.Outbox;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.upgrade.StoredBatchRows;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Rejected;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.upgrade.ReleasedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** One thread's read tasks: checks each event, and runs it through the steps before the first shuffle. */
public final class ReadTask {
    private static final int PASSED_BYTES = 16 << 10;

    private final Plan plan;
    private final int partitions;
    private final Shuffle shuffle;
    private final DeadLetters letters;
    private final Activity activity;
    private final Slots[] events;
    private final Pipe[] pipes;
    private final Buffer copy = new Buffer();
    private final Buffer packed = new Buffer();
    private final Map<String, Plan.Stage> restoringBySource = new HashMap<>();
    private final Map<Integer, Slots> restoredRows = new HashMap<>();
    /** The tables of outputs, whose rows lie in the partitions of their shards. */
    private final BitSet logs = new BitSet();

    private final ResentLetters resent;

    public ReadTask(Plan plan, int partitions, Shuffle shuffle, DeadLetters letters, Activity activity) {
        this.plan = plan;
        this.partitions = partitions;
        this.shuffle = shuffle;
        this.letters = letters;
        this.activity = activity;
        resent = new ResentLetters(plan, shuffle);
        for (int table = 0; table < plan.tables().size(); table++) {
            Plan.Stage restoring = plan.restoring(table);
            restoringBySource.put(restoring.name(), restoring);
            logs.set(table, SourceKind.of(restoring.name()).writesOutput());
        }
        events = plan.inlets().stream().map(inlet -> new Slots(inlet.shape())).toArray(Slots[]::new);
        pipes = plan.inlets().stream()
                .map(inlet -> new Pipe(inlet.shape(), inlet.steps(), plan, shuffle))
                .toArray(Pipe[]::new);
    }

    public Program.Routed route(Program.Input input, Routing routing, Program.Budget room) {
        shuffle.sendFromReadTask();
        shuffle.outbox.useModel(routing);
        List<long[]> times = new ArrayList<>();
        var limit = new ReadLimit(room, routing, shuffle);
        shuffle.stopIf(limit::stopsBeforeEvent);
        int taken = read(input, limit, times);
        return new Program.Routed(shuffle.seal(routing), taken, times);
    }

    /** As {@link Program#eventTimes}. */
    public List<long[]> eventTimes(Program.Input input) {
        return shuffle.progress
                .awaitedTimeOf(input.source())
                .map(time -> input.batches().stream()
                        .map(batch -> timesIn(input, batch, time))
                        .toList())
                .orElse(List.of());
    }

    private long[] timesIn(Program.Input input, byte[] batch, IntegerField time) {
        Slots event = events[input.source()];
        LongStream.Builder times = LongStream.builder();
        copy.fill(batch, 0, batch.length);
        for (PackedReader in = new PackedReader(batch, 0, batch.length); in.hasMore(); ) {
            int from = in.skip(in.length());
            try {
                if (input.kind() == BatchKind.KAFKA_RECORDS) {
                    from = KafkaEntry.afterStamp(batch, from, in.position());
                    if (KafkaEntry.at(batch, from, in.position()) != KafkaEntry.EVENT) continue;
                    from += KafkaEntry.HEADER_BYTES;
                }
                event.decodeChecked(copy.start() + from, copy.start() + in.position());
                times.add(Math.max(0, event.get(time)));
            } catch (MalformedException _) {
                // It becomes a dead letter, whatever its time.
            }
        }
        return times.build().toArray();
    }

    /** Reads a batch inside its epoch. The round's budget bounds what that makes. */
    public void read(Program.Unread batch, Origins origins) {
        shuffle.sendFromReadTask();
        switch (batch) {
            case Program.Input input -> read(input, 0, origins);
            case Program.Stored stored -> {
                var rows = StoredBatchRows.read(stored, sourceName(stored.source()));
                int place = 0;
                for (ReleasedBatch.Run run : rows.rest()) {
                    long offset = stored.offset() + stored.applied() + place;
                    var input = new Program.Input(
                            stored.source(), stored.stream(), offset, run.kind(), List.of(run.batch()));
                    place = read(input, place, origins);
                }
                shuffle.mark();
                rows.keys().forEach(resent::remove);
            }
        }
    }

    /** Takes together the entries that follow one another and get the same treatment. Returns the place after the last. */
    private int read(Program.Input input, int firstPlace, Origins origins) {
        var limit = new ReadLimit(Program.Budget.UNLIMITED, shuffle.budget().routing, shuffle);
        int place = firstPlace;
        for (byte[] batch : input.batches()) {
            for (var in = new PackedReader(batch, 0, batch.length); in.hasMore(); ) {
                Origins.Treatment treatment = origins.treatmentOf(place);
                long offset = input.offset() + place - firstPlace;
                int from = in.position();
                for (; in.hasMore() && origins.treatmentOf(place) == treatment; place++) skipEntry(in);
                byte[] entries = Arrays.copyOfRange(batch, from, in.position());
                var alike = new Program.Input(input.source(), input.stream(), offset, input.kind(), List.of(entries));
                if (treatment == Origins.Treatment.RUN) read(alike, limit, new ArrayList<>());
                if (treatment == Origins.Treatment.GIVE_UP) giveUp(alike, entries);
            }
        }
        return place;
    }

    /** An entry whose length is wrong takes up the rest of its batch. */
    private static void skipEntry(PackedReader in) {
        try {
            in.skip(in.length());
        } catch (MalformedException _) {
            in.skip(in.end() - in.position());
        }
    }

    /** Returns how many events it took, and adds each batch's event times as {@link Program.Routed} has them. */
    private int read(Program.Input input, ReadLimit limit, List<long[]> times) {
        boolean timed = shuffle.progress.awaitedTimeOf(input.source()).isPresent();
        activity.reading(input.stream());
        long startNanos = System.nanoTime();
        Plan.Stage sole = soleStage(input).orElse(null);
        long offset = input.offset();
        for (byte[] batch : input.batches()) {
            if (limit.stopsBeforeBatch()) break;
            copy.fill(batch, 0, batch.length);
            PackedReader in = new PackedReader(batch, 0, batch.length);
            while (in.hasMore() && !limit.reached()) {
                int passed = sole == null ? 0 : passOn(input, sole, in, limit);
                offset = passed > 0 ? offset + passed : routeSome(input, offset, batch, in, limit);
            }
            if (timed) times.add(shuffle.progress.endBatch());
        }
        shuffle.progress.report(input, shuffle);
        activity.counts.ofSource(input.source()).ran(offset - input.offset(), System.nanoTime() - startNanos);
        return (int) (offset - input.offset());
    }

    private void giveUp(Program.Input input, byte[] batch) {
        int count = 0;
        for (PackedReader in = new PackedReader(batch, 0, batch.length); in.hasMore(); count++) {
            int from = in.skip(in.length());
            // A letter that was sent again stays as it is.
            if (input.kind() != BatchKind.RESENT_LETTERS)
                reject(
                        input,
                        input.offset() + count,
                        batch,
                        from,
                        in.position(),
                        "the job makes more of it than an epoch can hold");
        }
    }

    private Optional<Plan.Stage> soleStage(Program.Input input) {
        boolean hasEvents = input.kind() == BatchKind.EVENTS || input.kind() == BatchKind.KAFKA_RECORDS;
        if (!hasEvents || input.source() < 0 || input.source() >= pipes.length) return Optional.empty();
        return shuffle.soleStage(plan.inlets().get(input.source()).steps());
    }

    /** Sends some events on as they are, since no code of the job runs on them here. Returns how many. */
    private int passOn(Program.Input input, Plan.Stage stage, PackedReader in, ReadLimit limit) {
        if (limit.stopsBeforeEvent()) return 0;
        activity.progress();
        int header = input.kind() == BatchKind.EVENTS ? Outbox.NO_HEADER : KafkaEntry.EVENT.header();
        int before = shuffle.outbox.records();
        long from = copy.start() + in.position();
        long stop = from
                + Math.min(
                        copy.end() - from,
                        Math.min(Math.min(PASSED_BYTES, shuffle.budget().partBytes), limit.bytesUntilAsking()));
        in.skip((int) (shuffle.sendEvents(stage, events[input.source()], header, from, stop, copy.end()) - from));
        return shuffle.outbox.records() - before;
    }

    /** Returns the offset after the events that it took. */
    private long routeSome(Program.Input input, long first, byte[] batch, PackedReader in, ReadLimit limit) {
        activity.progress();
        int source = input.source();
        boolean live = source >= 0
                && source < pipes.length
                && !plan.inlets().get(source).steps().isEmpty();
        Slots event = live ? events[source] : null;
        Pipe.Branch steps = live ? pipes[source].next : null;
        BatchKind kind = input.kind();
        long start = copy.start();
        long offset = first;
        for (; offset < first + ProbeBatch.SIZE && in.hasMore(); offset++) {
            if (limit.stopsBeforeEvent()) break;
            int from = in.position();
            int end = in.end();
            activity.progressAt(offset);
            activity.atOffset(offset);
            shuffle.mark();
            try {
                int length = in.length();
                from = in.skip(length);
                end = from + length;
                if (event == null || steps == null) throw new MalformedException("the job does not read this source");
                if (kind == BatchKind.KAFKA_RECORDS) {
                    shuffle.progress.setPresent(KafkaEntry.stampAt(batch, from, end));
                    from = KafkaEntry.afterStamp(batch, from, end);
                }
                int eventFrom = from;
                if (kind != BatchKind.EVENTS) {
                    if (routeOther(input, offset, batch, from, end, limit)) continue;
                    eventFrom += KafkaEntry.HEADER_BYTES;
                }
                event.decodeChecked(start + eventFrom, start + end);
                Throwable failure = shuffle.attempt(steps, event);
                if (failure != null) throw failure;
            } catch (Throwable e) {
                shuffle.rollBack();
                in.skip(end - in.position());
                reject(input, offset, batch, from, end, DeadLetters.describe(e));
            }
        }
        shuffle.combine();
        return offset;
    }

    /** Takes an entry of a batch that is not of plain events. Returns false for a {@link KafkaEntry#EVENT}, which it leaves to the caller. */
    private boolean routeOther(Program.Input input, long offset, byte[] batch, int from, int end, ReadLimit limit) {
        if (input.kind() == BatchKind.KAFKA_RECORDS) {
            KafkaEntry entry = KafkaEntry.at(batch, from, end);
            if (entry == KafkaEntry.EVENT) return false;
            if (entry == KafkaEntry.STAMPED)
                throw new MalformedException("a Kafka record's entry has a broken timestamp");
            int content = from + KafkaEntry.HEADER_BYTES;
            if (entry == KafkaEntry.REJECTED) post(input, offset, Rejected.unpack(batch, content, end));
            else
                routeAll(
                        inside(input, input.source(), BatchKind.EVENTS),
                        offset,
                        batch,
                        new PackedReader(batch, content, end),
                        limit);
        } else if (input.kind() == BatchKind.DATED_ROWS) routeDatedRow(input, from, end);
        else routeLetter(input, offset, batch, new PackedReader(batch, from, end), limit);
        return true;
    }

    /** For a batch that lies inside one entry of the input. */
    private static Program.Input inside(Program.Input input, int source, BatchKind kind) {
        return new Program.Input(source, input.stream(), input.offset(), kind, List.of());
    }

    private void routeAll(Program.Input input, long offset, byte[] batch, PackedReader in, ReadLimit limit) {
        while (in.hasMore() && !limit.reached()) routeSome(input, offset, batch, in, limit);
    }

    private void routeDatedRow(Program.Input input, int from, int end) {
        Plan.Stage restoring = restoringBySource.get(sourceName(input.source()));
        if (restoring == null) throw new MalformedException("this source takes no rows");
        Slots row = restoredRows.computeIfAbsent(restoring.id(), _ -> new Slots(restoring.input()));
        row.decodeChecked(copy.start() + from, copy.start() + end);
        plan.windowed(restoring.table()).checkImport(row, 2);
        int shard = logs.get(restoring.table())
                ? Outputs.shardNamedBy(Memory.read(row.address(restoring.key()), row.length(restoring.key())))
                : -1;
        if (shard < 0) shuffle.send(restoring, row);
        else shuffle.sendTo(Outputs.partitionOf(shard, partitions), restoring, row);
    }

    /** A letter that this job cannot take stays as it is. */
    private void routeLetter(Program.Input carrier, long offset, byte[] batch, PackedReader in, ReadLimit limit) {
        Resent letter = Resent.read(batch, in);
        ResentLetters.Taker taker = resent.takerOf(letter).orElse(null);
        if (taker == null) return;
        shuffle.resent = resent.originOf(letter).orElse(null);
        try {
            routeTaken(carrier, offset, batch, in, limit, letter, taker);
        } finally {
            shuffle.resent = null;
        }
    }

    private void routeTaken(
            Program.Input carrier,
            long offset,
            byte[] batch,
            PackedReader in,
            ReadLimit limit,
            Resent letter,
            ResentLetters.Taker taker) {
        Program.Input input = inside(carrier, taker.source(), letter.kind());
        if (taker.conversion().isEmpty()) {
            for (var events = new PackedReader(batch, in.position(), in.end()); events.hasMore(); ) {
                long from = copy.start() + events.skip(events.length());
                if (resent.mayLoseValue(letter, taker, from, copy.start() + events.position())) return;
            }
            routeAll(input, offset, batch, in, limit);
        } else if (letter.kind() != BatchKind.EVENTS) {
            return;
        } else {
            int from = in.skip(in.length());
            Slots record;
            try {
                record = taker.conversion().orElseThrow().of(copy.start() + from, copy.start() + in.position());
            } catch (MalformedException _) {
                return;
            }
            resent.stageOfFiringOutOfOrder(letter, taker)
                    .ifPresentOrElse(stage -> shuffle.send(stage, record), () -> routeRecord(input, offset, record));
        }
        resent.remove(letter.key());
    }

    private void routeRecord(Program.Input input, long offset, Slots record) {
        Throwable failure = shuffle.attempt(pipes[input.source()].next, record);
        if (failure == null) return;
        shuffle.rollBack();
        packed.truncate(0);
        record.encode(packed);
        reject(input, offset, packed.toArray(), 0, packed.size(), DeadLetters.describe(failure));
    }

    private String sourceName(int source) {
        return source >= 0 && source < pipes.length ? plan.inlets().get(source).name() : "";
    }

    /** Makes a dead letter of one entry. The letter's stage says in which form it holds the entry. */
    private void reject(Program.Input input, long offset, byte[] batch, int from, int end, String why) {
        String stage = input.kind() == BatchKind.DATED_ROWS ? Resent.READING_DATED_ROW : Resent.READING;
        // No source takes a letter that is sent again and cannot be read.
        String source = input.kind() == BatchKind.RESENT_LETTERS ? "" : sourceName(input.source());
        int content = from;
        if (input.kind() == BatchKind.KAFKA_RECORDS && from < end) {
            content = KafkaEntry.afterStamp(batch, from, end);
            if (batch[content] == KafkaEntry.BUNDLE.header()) stage = Resent.READING_BUNDLE;
            else if (batch[content] != KafkaEntry.EVENT.header()) source = "";
            content += KafkaEntry.HEADER_BYTES;
        }
        String cause = "offset " + offset + " of stream '" + input.stream() + "': " + why;
        post(input, offset, letters.of(cause, stage, source, batch, content, end - content));
    }

    private void post(Program.Input input, long offset, Rejected bad) {
        String source = bad.input().length == 0 ? "" : Catalog.UNDECODED_PREFIX + sourceName(input.source());
        Optional<String> output = SinkState.refusedOutput(input.stream()).map(Outputs.PREFIX::concat);
        String stage = output.isPresent() ? SinkState.STAGE : Resent.DECODING;
        post(input, offset, letters.of(bad.cause(), stage, output.orElse(source), bad.input(), 0, bad.input().length));
    }

    private void post(Program.Input input, long offset, Slots letter) {
        activity.counts.ofSource(input.source()).failed();
        int partition = Math.floorMod(input.stream().hashCode() + offset, partitions);
        shuffle.sendLetter(partition, shuffle.resent == null ? letter : letters.again(shuffle.resent));
    }
}
