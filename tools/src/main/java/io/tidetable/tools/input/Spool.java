package io.tidetable.tools.input;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.Progress;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Packed records in a temporary file. A whole input is checked into one before any of it is sent, so a bad line changes
 * nothing, and what is sent is exactly what was checked. The file has no name while it is open, so none is left behind.
 */
public final class Spool implements AutoCloseable {
    /** The size at which a batch is full. */
    public static final int BATCH_BYTES = 256 << 10;

    /** Of a stream from an earlier release, the cluster can compare only ranges that lie wholly inside one batch. */
    private static final int COMPARED_BATCH_BYTES = Limits.BATCH_BYTES - 2 * Limits.EVENT_BYTES;

    /** Two of a node's shares of an epoch, so that the next is there while one runs. */
    private static final int EVENT_STREAM_BYTES = 100 << 20;

    private static final int ROW_STREAMS = 4;
    private static final int ROW_STREAM_BYTES = 32 << 20;

    public interface Visitor {
        void record(byte[] bytes, int from, int length) throws IOException;
    }

    /** Says whether a row keeps its deadline. Its packed fields lie between those positions. */
    public interface DeadlineRule {
        boolean keeps(long deadline, byte[] bytes, int from, int to);
    }

    /** Gives the value of a row's {@link Deadlines#FIELD}, or none if the row is left out. Its packed fields lie between those positions. */
    public interface Dating {
        OptionalLong of(long deadline, byte[] bytes, int from, int to);
    }

    private final Schema source;
    private final FileChannel file;
    private final DataOutputStream out;
    private final BitSet named = new BitSet();
    private final BitSet fromKey = new BitSet();
    private long records;
    private boolean makesChanges = true;
    private DeadlineRule rule = (_, _, _, _) -> true;
    private Dating dating = (deadline, bytes, from, to) ->
            OptionalLong.of(keeps(deadline, bytes, from, to) ? deadline : Deadlines.RENEWED);

    public Spool(Schema source) throws IOException {
        this.source = source;
        file = unnamedFile();
        out = new DataOutputStream(Channels.newOutputStream(file));
    }

    public static FileChannel unnamedFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile("tidetable-", ".spool"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Explains a failed write to such a file. */
    public static IOException unwritten(IOException cause) {
        return new IOException(
                "cannot write a temporary file in " + System.getProperty("java.io.tmpdir") + ": " + cause.getMessage(),
                cause);
    }

    public Schema source() {
        return source;
    }

    public long records() {
        return records;
    }

    /** For rows that have their deadlines: the others get a new lifetime. */
    public void keepDeadlines(DeadlineRule only) {
        rule = only;
    }

    /** For rows that have their deadlines, in place of {@link #keepDeadlines}. */
    public void dateBy(Dating other) {
        dating = other;
    }

    /** For the rows of an import: the job is not to be told of them as changes. */
    public void makeNoChanges() {
        makesChanges = false;
    }

    public boolean hasDeadlines() {
        return source.find(Deadlines.FIELD.name()) >= 0;
    }

    public boolean keeps(long deadline, byte[] bytes, int from, int to) {
        return rule.keeps(deadline, bytes, from, to);
    }

    public void add(EventBatch batch) throws IOException {
        if (batch.count() == 0) return;
        try {
            byte[] bytes = fromKey.isEmpty() ? batch.toBytes() : KeyCopies.in(batch.toBytes(), source, fromKey);
            out.writeInt(bytes.length);
            out.write(bytes);
        } catch (IOException e) {
            throw unwritten(e);
        }
        records += batch.count();
        batch.moveNamedTo(named);
    }

    /** For rows whose key's column is that field's too. */
    public void fillFromKey(int field) {
        fromKey.set(field);
        named.set(field);
    }

    public boolean isFilledFromKey(String field) {
        return fromKey.get(source.field(field));
    }

    /** The input has a column for that field, although its cells may all be empty. */
    public void noteNamed(int field) {
        named.set(field);
    }

    /** The numbers of the fields that the input has. */
    public BitSet namedFields() {
        return (BitSet) named.clone();
    }

    /** Visits the first records. */
    public void forEach(long count, Visitor visitor) throws IOException {
        DataInputStream in = new DataInputStream(Channels.newInputStream(file.position(0)));
        for (long read = 0; read < count; ) {
            byte[] bytes = new byte[in.readInt()];
            in.readFully(bytes);
            for (PackedReader batch = new PackedReader(bytes, 0, bytes.length);
                    batch.hasMore() && read < count;
                    read++) {
                int length = batch.length();
                visitor.record(bytes, batch.skip(length), length);
            }
        }
    }

    /** Shows that rule each row, if rows have their deadlines, and sends nothing. */
    public void tryDating(Dating trial) throws IOException {
        if (hasDeadlines())
            forEach(records, (bytes, from, length) -> date(trial, bytes, from, length, (_, _, _) -> {}));
    }

    /** Sends the records at offsets that are taken, so that the cluster compares them and applies none. */
    public void compareEvents(Tidetable client, String stream, long committed) throws IOException {
        send(client, List.of(eventStream(stream, 0)), "Comparing", Math.min(committed, records), COMPARED_BATCH_BYTES);
    }

    public ProducerOptions eventStream(String stream, long from) {
        return ProducerOptions.of(source.name()).withStream(stream, from).withPendingBytes(EVENT_STREAM_BYTES);
    }

    /**
     * Sends the rows of an import, as several streams through different nodes, each going on from its position. A key
     * keeps to one stream, so its last line wins.
     */
    public void sendRows(Tidetable client, String streamPrefix, boolean fresh) throws IOException {
        List<String> streams = IntStream.range(0, ROW_STREAMS)
                .mapToObj(i -> streamPrefix + "-" + i)
                .toList();
        var positions = streams.stream()
                .map(stream -> fresh ? CompletableFuture.completedFuture(0L) : client.position(source.name(), stream))
                .toList();
        send(
                client,
                IntStream.range(0, ROW_STREAMS)
                        .mapToObj(i -> ProducerOptions.of(source.name())
                                .withStream(streams.get(i), Futures.await(positions.get(i)))
                                .withPendingBytes(ROW_STREAM_BYTES))
                        .toList(),
                "Sending",
                records,
                BATCH_BYTES);
    }

    private void send(Tidetable client, List<ProducerOptions> streams, String task, long count, int batchBytes)
            throws IOException {
        boolean dated = hasDeadlines();
        BatchKind kind = dated || !makesChanges ? BatchKind.DATED_ROWS : BatchKind.EVENTS;
        List<StreamWriter> writers = new ArrayList<>();
        try (Progress progress = Progress.ofRecords(
                task,
                count - streams.stream().mapToLong(ProducerOptions::firstOffset).sum())) {
            for (ProducerOptions stream : streams) {
                var listener = stream.onCommit().andThen(mark -> progress.add(mark.to() - mark.from()));
                writers.add(new StreamWriter(client, stream.withOnCommit(listener), kind, batchBytes));
            }
            forEach(count, (bytes, from, length) -> {
                StreamWriter writer = writers.get(writers.size() == 1 ? 0 : writerOfKey(bytes, from, writers.size()));
                if (dated) date(dating, bytes, from, length, writer::add);
                else if (makesChanges) writer.add(bytes, from, length);
                else addRenewed(writer, bytes, from, length);
            });
            writers.forEach(StreamWriter::send);
            writers.forEach(StreamWriter::awaitCommitted);
        } finally {
            writers.forEach(StreamWriter::close);
        }
    }

    private static void addRenewed(StreamWriter writer, byte[] bytes, int from, int length) {
        byte[] record = Deadlines.renewed(bytes, from, length);
        writer.add(record, 0, record.length);
    }

    private static void date(Dating dating, byte[] bytes, int from, int length, Visitor next) throws IOException {
        PackedReader in = new PackedReader(bytes, from, from + length);
        in.skip(in.length());
        int keyEnd = in.position();
        long deadline = in.hasMore() ? Packed.unzigzag(in.varint()) : Deadlines.NEVER;
        OptionalLong value = dating.of(deadline, bytes, in.position(), from + length);
        if (value.isEmpty()) return;
        if (value.getAsLong() == deadline) {
            next.record(bytes, from, length);
        } else {
            byte[] record = Deadlines.dated(bytes, from, keyEnd, value.getAsLong(), in.position(), from + length);
            next.record(record, 0, record.length);
        }
    }

    private static int writerOfKey(byte[] bytes, int recordStart, int writers) {
        PackedReader record = new PackedReader(bytes, recordStart, bytes.length);
        int length = record.length();
        return Math.floorMod(Partitioning.hash(bytes, record.position(), length), writers);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
