package io.tidetable.engine.spill;

import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.storage.SpillFile;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.ThreadBuffers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the versions of some stubs together, so that their waits for the disk overlap, and neighbours in the file share a read. Each
 * thread has one. A record is overwritten only after its stub has been freed.
 */
public final class Fetch {
    public static final int FULL_BYTES = 512 << 10;

    private static final int INDEX_BITS = 8;
    private static final int MAX_STUBS = 1 << INDEX_BITS;

    private final RecordCipher cipher = new RecordCipher();
    private final BlockBuffer blocks = new BlockBuffer();
    private final Buffer stubs = new Buffer();
    private final int[] stubOffsets = new int[MAX_STUBS];
    private final long[] versions = new long[MAX_STUBS];
    /** For each stub, its record's position and then its index. */
    private final Longs order = new Longs();

    @SuppressWarnings("NullAway.Init") // Set by begin.
    private SpilledRecords records;

    private int bytes;

    private Fetch() {}

    /** This thread's, emptied. */
    public static Fetch begin(SpilledRecords records) {
        Fetch fetch = ThreadBuffers.ofThisThread(Fetch.class, Fetch::new);
        fetch.records = records;
        fetch.clear();
        return fetch;
    }

    public void clear() {
        stubs.truncate(0);
        order.truncate(0);
        bytes = 0;
    }

    public int size() {
        return order.size();
    }

    /** The size of the records that it is to read. */
    public int bytes() {
        return bytes;
    }

    public boolean isFull() {
        return size() == MAX_STUBS || bytes >= FULL_BYTES;
    }

    /** Takes a copy of the stub. */
    public void add(long stub) {
        stubOffsets[size()] = stubs.size();
        stubs.add(stub, Stub.bytes(stub));
        order.add(Stub.position(stub) << INDEX_BITS | size());
        bytes += Stub.recordBytes(stub);
    }

    /** @throws ColdRows.DamageError unless every record is as it was written */
    public void run() {
        if (size() == 0) return;
        try {
            records.file.read(plan());
        } catch (IOException e) {
            throw new ColdRows.DamageError(String.valueOf(e.getMessage()));
        }
        for (int i = 0; i < size(); i++) {
            if (!cipher.open(stub(i), versions[i]))
                throw new ColdRows.DamageError("the row at byte " + Stub.position(stub(i)) + " fails its check");
        }
        records.read.add(size());
    }

    /** After {@link #run}, the address of a whole version, by the order of adding. Its reference to the version before is out of date. */
    public long version(int index) {
        return versions[index];
    }

    /** Lists the runs of blocks that hold the records, and notes where each record will lie. */
    private List<SpillFile.Range> plan() {
        int block = records.file.blockBytes();
        long address = blocks.reserve(bytes + 2L * block * size(), block);
        List<SpillFile.Range> ranges = new ArrayList<>();
        order.sort();
        for (int next = 0; next < size(); ) {
            long start = position(next) & -block;
            long end = start;
            for (; next < size() && (position(next) & -block) <= end; next++) {
                int index = (int) order.get(next) & (MAX_STUBS - 1);
                versions[index] = address + position(next) - start;
                end = BlockBuffer.roundUp(position(next) + Stub.recordBytes(stub(index)), block);
            }
            ranges.add(blocks.range(start, address, end - start));
            address += end - start;
        }
        return ranges;
    }

    private long position(int rank) {
        return order.get(rank) >>> INDEX_BITS;
    }

    private long stub(int index) {
        return stubs.start() + stubOffsets[index];
    }
}
