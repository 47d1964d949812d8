package io.tidetable.backup.part;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Takes all entries that a part has now, and writes those that no earlier layer holds. The others only get their bit set, so a row that
 * has been changed or deleted is left out without any record of that change.
 */
public final class PartWriter {
    /** Before compression. Small enough for the heap of a small job, and for a request that is cheap to repeat. */
    static final int FILE_BYTES = 4 << 20;

    private final BackupStore store;
    private final String name;
    private final long epoch;
    private final List<Integer> partitions;
    private final List<BackupPart.Layer> earlier = new ArrayList<>();
    private final EntryHashes earlierHashes;
    private final BitSet kept = new BitSet();
    private final ByteBuf content = Unpooled.buffer();
    private final ByteBuf hashes = Unpooled.buffer();
    private int dataFiles;
    private long bytes;

    /** @param reusable the part's partitions, and the layers that may be reused. Each is read first, to prove it whole. */
    public PartWriter(BackupStore store, String folder, long epoch, BackupPart reusable) {
        this.store = store;
        // A task that has been given up may still be writing, so no two tries share a name.
        name = folder + "/"
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        this.epoch = epoch;
        partitions = reusable.partitions();
        var all = new ByteArrayOutputStream();
        for (BackupPart.Layer layer : reusable.layers()) {
            try {
                for (int file = 0; file < layer.dataFiles(); file++) DataFiles.checked(store, layer.dataFile(file));
                all.writeBytes(DataFiles.read(store, layer.hashFile()));
                earlier.add(layer);
            } catch (IOException _) {
                // Damage to an earlier backup must not stop this one, which then writes that layer's rows again.
            }
        }
        earlierHashes = new EntryHashes(all.toByteArray());
    }

    /** Takes some whole entries, and returns how many they are. */
    public int addAll(byte[] entries) throws IOException {
        int count = 0;
        for (var in = new PackedReader(entries, 0, entries.length); in.hasMore(); count++) {
            int from = in.position();
            in.skip(in.length());
            in.skip(in.length());
            add(entries, from, in.position() - from);
        }
        return count;
    }

    /** Takes an entry without a key. */
    public void addValue(byte[] value) throws IOException {
        byte[] entry = new byte[1 + Varint.varintSize(value.length) + value.length];
        System.arraycopy(value, 0, entry, Packed.putVarint(entry, 1, value.length), value.length);
        add(entry, 0, entry.length);
    }

    private void add(byte[] entries, int from, int length) throws IOException {
        HashValue128 hash = EntryHashes.HASHER.hashBytesTo128Bits(entries, from, length);
        int place = earlierHashes.placeOf(hash);
        if (place >= 0) {
            kept.set(place);
            return;
        }
        if (content.writerIndex() + length > FILE_BYTES) endFile();
        content.writeBytes(entries, from, length);
        EntryHashes.put(hash, hashes);
    }

    private void endFile() throws IOException {
        if (!content.isReadable()) return;
        bytes += DataFiles.write(store, ownLayer().dataFile(dataFiles), content.array(), content.writerIndex());
        dataFiles++;
        content.clear();
    }

    private BackupPart.Layer ownLayer() {
        int entries = hashes.writerIndex() / EntryHashes.BYTES;
        return new BackupPart.Layer(name, epoch, dataFiles, entries, entries, bytes);
    }

    public BackupPart finish() throws IOException {
        List<BackupPart.Layer> layers = new ArrayList<>();
        if (hashes.isReadable()) {
            endFile();
            bytes += DataFiles.write(store, ownLayer().hashFile(), hashes.array(), hashes.writerIndex());
            layers.add(ownLayer());
        }
        var live = new BitSet();
        int places = ownLayer().entries();
        live.set(0, places);
        int from = 0;
        for (BackupPart.Layer layer : earlier) {
            BitSet bits = kept.get(from, from + layer.entries());
            from += layer.entries();
            if (bits.isEmpty()) continue;
            layers.add(layer.withLiveEntries(bits.cardinality()));
            for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) live.set(places + bit);
            places += layer.entries();
        }
        if (live.cardinality() == places) return new BackupPart(partitions, layers, "");
        byte[] bits = live.toByteArray();
        DataFiles.write(store, name + ".live", bits, bits.length);
        return new BackupPart(partitions, layers, name + ".live");
    }
}
