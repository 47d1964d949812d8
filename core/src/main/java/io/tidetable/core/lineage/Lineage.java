package io.tidetable.core.lineage;

import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.codec.Varint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * What it takes to run one partition's task of one epoch again, apart from its shuffled input. It is the first section
 * of the last part of a lineage, and the inputs are all other sections, in order. It holds the epoch's updates, so the update log can forget them.
 */
public record Lineage(int jobVersion, long timeMillis, List<LogEntry> updates, List<Long> digests) {
    private static final StoredCodec<Lineage> CODEC = StoredCodec.of(Lineage.class);

    /** Its format, a version and a time, and two counts of zero in a byte each. */
    private static final byte[] EMPTY = CODEC.encode(new Lineage(0, 0, List.of(), List.of()));

    private static final int JOB_VERSION = StoredCodec.headBytes(EMPTY);
    private static final int TIME = JOB_VERSION + Integer.BYTES;
    private static final int UPDATES = TIME + Long.BYTES;

    public HistoryChunk toChunk(ChunkId id, List<byte[]> inputs) {
        List<byte[]> sections = new ArrayList<>(inputs.size() + 1);
        sections.add(encode());
        sections.addAll(inputs);
        return new HistoryChunk(id, sections);
    }

    public static Lineage of(HistoryChunk chunk) {
        return decode(chunk.sections().getFirst());
    }

    /** The updates in a last part. They are decoded on demand, and the part's inputs are not held meanwhile. */
    public static Supplier<List<LogEntry>> updatesOf(HistoryChunk chunk) {
        byte[] section = chunk.sections().getFirst();
        return () -> decode(section).updates();
    }

    /** Reads only that field, which is the first. */
    public static int jobVersion(HistoryChunk chunk) {
        byte[] section = chunk.sections().getFirst();
        return ByteBuffer.wrap(section).getInt(StoredCodec.headBytes(section));
    }

    public static List<byte[]> inputs(HistoryChunk chunk) {
        return chunk.sections()
                .subList(chunk.id().last() ? 1 : 0, chunk.sections().size());
    }

    /** What the codec would write. The updates are copied as the bytes that they are. */
    private byte[] encode() {
        FlatEntries entries = FlatEntries.of(updates);
        int counts = Varint.varintSize(entries.size()) + Varint.varintSize(digests.size());
        byte[] bytes = Arrays.copyOf(EMPTY, UPDATES + counts + entries.bytes() + digests.size() * Long.BYTES);
        BigEndian.INTS.set(bytes, JOB_VERSION, jobVersion);
        BigEndian.LONGS.set(bytes, TIME, timeMillis);
        int at = entries.copyTo(bytes, Packed.putVarint(bytes, UPDATES, entries.size()));
        at = Packed.putVarint(bytes, at, digests.size());
        for (int i = 0; i < digests.size(); i++) BigEndian.LONGS.set(bytes, at + i * Long.BYTES, (long) digests.get(i));
        return bytes;
    }

    /** Updates of the current format stay in the section. */
    private static Lineage decode(byte[] section) {
        if (!Arrays.equals(section, 0, JOB_VERSION, EMPTY, 0, JOB_VERSION)) return CODEC.decode(section);
        var in = new PackedReader(section, UPDATES, section.length);
        int count = in.length();
        FlatEntries entries = FlatEntries.in(section, in.position(), count);
        if (count > 0) in.skip(entries.open(count - 1, new FlatEntry()).end() - in.position());
        List<Long> digests = new ArrayList<>();
        for (int left = in.length(); left > 0; left--)
            digests.add((long) BigEndian.LONGS.get(section, in.skip(Long.BYTES)));
        return new Lineage(
                (int) BigEndian.INTS.get(section, JOB_VERSION),
                (long) BigEndian.LONGS.get(section, TIME),
                entries,
                digests);
    }
}
