package io.tidetable.engine.spill;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Version;
import java.io.IOException;
import java.security.SecureRandom;

/** Gathers copies of versions, writes them to one extent of the spill file, and makes their stubs. For one thread. */
public final class ExtentWriter {
    private final SpilledRecords records;
    private final RecordCipher cipher = new RecordCipher();
    private final SecureRandom random = new SecureRandom();
    private final BlockBuffer blocks = new BlockBuffer();
    /** Each version's stub, and then its copy. */
    private final Buffer entries = new Buffer();

    private final Longs offsets = new Longs();
    private int bytes;

    public ExtentWriter(SpilledRecords records) {
        this.records = records;
    }

    /** Whether a version fits after so many more bytes of records. An empty extent takes a version of any length. */
    public boolean fits(int versionBytes, int afterBytes) {
        int used = bytes + afterBytes;
        return used == 0 || used + versionBytes + RecordCipher.CHECK_BYTES <= records.sizes.extentBytes();
    }

    /**
     * Takes a copy of a version that {@link #fits}, and returns the copy's index.
     *
     * @param timers the positions of the table's timers
     */
    public int add(long row, int length, RowLayout layout, int[] timers) {
        offsets.add(entries.size());
        long stub = entries.reserve(Stub.bytes(Version.form(row), timers.length));
        Stub.write(stub, row, length, layout, timers);
        bytes += Stub.recordBytes(stub);
        entries.endAt(stub + Stub.bytes(stub));
        entries.add(row, Stub.length(stub));
        return offsets.size() - 1;
    }

    /** The address of a version's stub, which is complete while the extent is being handed out. */
    public long stub(int index) {
        return entries.start() + offsets.get(index);
    }

    /** The address of the version as it was added. */
    public long copy(int index) {
        return stub(index) + Stub.bytes(stub(index));
    }

    /**
     * Writes the extent, and is empty afterwards, whatever the outcome.
     *
     * @param handOut runs once the records can be read, and retains the stubs that it uses
     */
    public void write(Runnable handOut) throws IOException {
        if (bytes == 0) return;
        long position = records.allocate(bytes);
        try {
            long length = BlockBuffer.roundUp(bytes, records.file.blockBytes());
            long address = blocks.reserve(length, records.file.blockBytes());
            seal(position, address);
            records.file.write(blocks.range(position, address, length));
            records.wroteUpTo(position + length);
            records.written.add(offsets.size());
            handOut.run();
        } finally {
            records.extents.add(position, -bytes);
            entries.truncate(0);
            offsets.truncate(0);
            bytes = 0;
        }
    }

    private void seal(long position, long address) {
        byte[] secrets = new byte[offsets.size() * RecordCipher.SECRET_BYTES];
        random.nextBytes(secrets);
        for (int i = 0, at = 0; i < offsets.size(); at += Stub.recordBytes(stub(i++))) {
            long stub = stub(i);
            Stub.setPosition(stub, position + at);
            Memory.write(secrets, i * RecordCipher.SECRET_BYTES, Stub.secret(stub), RecordCipher.SECRET_BYTES);
            Memory.copy(copy(i), address + at, Stub.length(stub));
            cipher.seal(stub, address + at);
        }
    }
}
