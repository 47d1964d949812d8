package io.tidetable.core.lineage;

import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.engine.RecordedRounds;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.NodeCodec;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.codec.Varint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What it takes to run one partition's task of one epoch again, apart from its shuffled input. It is the first section of
 * the last part of a lineage, and all other sections of all parts are input. It holds the epoch's updates, so the update log
 * can forget them.
 *
 * @param inputRounds for each section of input, in order, the round that folded it. A round may have any number, and each
 *     holds whole records. 0.6.0 and earlier releases left this out, and wrote one section for each round.
 */
public record Lineage(
        int jobVersion,
        long timeMillis,
        List<LogEntry> updates,
        List<Long> digests,
        @Since(Format.V6) List<Integer> inputRounds) {
    private static final NodeCodec<Lineage> CODEC = NodeCodec.of(Lineage.class);

    /** Its format, a version and a time, and three counts of zero in a byte each. */
    private static final byte[] EMPTY =
            CODEC.encode(Format.FIRST_ROLLING, new Lineage(0, 0, List.of(), List.of(), List.of()));

    private static final int JOB_VERSION = StoredCodec.headBytes(EMPTY);
    private static final int TIME = JOB_VERSION + Integer.BYTES;
    private static final int UPDATES = TIME + Long.BYTES;

    public HistoryChunk toChunk(Format active, ChunkId id, List<byte[]> inputs) {
        List<byte[]> sections = new ArrayList<>(inputs.size() + 1);
        sections.add(StoredCodec.headed(active, encode()));
        sections.addAll(inputs);
        return new HistoryChunk(id, sections);
    }

    public static Lineage of(HistoryChunk chunk) {
        return decode(chunk.sections().getFirst());
    }

    /** Reads only that field, which is the first. */
    public static int jobVersion(HistoryChunk chunk) {
        byte[] section = chunk.sections().getFirst();
        return ByteBuffer.wrap(section).getInt(StoredCodec.headBytes(section));
    }

    /** The sections of input that one part of a lineage has. */
    public static List<byte[]> sectionsOf(HistoryChunk part) {
        return part.sections().subList(part.id().last() ? 1 : 0, part.sections().size());
    }

    /** @param sections those of all the parts of this lineage */
    public RecordedRounds inputs(List<Block> sections) {
        List<List<Block>> rounds = new ArrayList<>();
        for (int i = 0; i < sections.size(); i++) {
            int round = inputRounds.isEmpty() ? i : inputRounds.get(i);
            while (rounds.size() <= round) rounds.add(new ArrayList<>(1));
            rounds.get(round).add(sections.get(i));
        }
        return new RecordedRounds(rounds);
    }

    /** What the codec would write. The updates are copied as the bytes that they are. */
    private byte[] encode() {
        FlatEntries entries = FlatEntries.of(updates);
        int counts = Varint.varintSize(entries.size())
                + Varint.varintSize(digests.size())
                + Varint.varintSize(inputRounds.size());
        int lists = entries.bytes() + digests.size() * Long.BYTES + inputRounds.size() * Integer.BYTES;
        byte[] bytes = Arrays.copyOf(EMPTY, UPDATES + counts + lists);
        BigEndian.INTS.set(bytes, JOB_VERSION, jobVersion);
        BigEndian.LONGS.set(bytes, TIME, timeMillis);
        int at = entries.copyTo(bytes, Packed.putVarint(bytes, UPDATES, entries.size()));
        at = Packed.putVarint(bytes, at, digests.size());
        for (int i = 0; i < digests.size(); i++) BigEndian.LONGS.set(bytes, at + i * Long.BYTES, (long) digests.get(i));
        at = Packed.putVarint(bytes, at + digests.size() * Long.BYTES, inputRounds.size());
        for (int i = 0; i < inputRounds.size(); i++)
            BigEndian.INTS.set(bytes, at + i * Integer.BYTES, (int) inputRounds.get(i));
        return bytes;
    }

    /** Updates of the formats that nodes write stay in the section. */
    private static Lineage decode(byte[] section) {
        if (Format.FIRST_ROLLING.isAfter(Format.of(StoredCodec.formatNumber(section), Lineage.class)))
            return CODEC.decode(section);
        var in = new PackedReader(section, UPDATES, section.length);
        int count = in.length();
        FlatEntries entries = FlatEntries.in(section, in.position(), count);
        if (count > 0) in.skip(entries.open(count - 1, new FlatEntry()).end() - in.position());
        List<Long> digests = new ArrayList<>();
        for (int left = in.length(); left > 0; left--)
            digests.add((long) BigEndian.LONGS.get(section, in.skip(Long.BYTES)));
        List<Integer> inputRounds = new ArrayList<>();
        for (int left = in.length(); left > 0; left--)
            inputRounds.add((int) BigEndian.INTS.get(section, in.skip(Integer.BYTES)));
        return new Lineage(
                (int) BigEndian.INTS.get(section, JOB_VERSION),
                (long) BigEndian.LONGS.get(section, TIME),
                entries,
                digests,
                inputRounds);
    }
}
