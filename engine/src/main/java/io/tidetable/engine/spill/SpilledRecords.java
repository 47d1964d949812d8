package io.tidetable.engine.spill;

import io.tidetable.core.spi.storage.SpillFile;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.Status;
import io.tidetable.wire.timer.FailureMark;
import java.io.IOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;

/** An engine's spill file, and the count of the stubs that refer to each part of it. Any thread. */
public final class SpilledRecords {
    public final SpillSizes sizes;
    final SpillFile file;
    final Extents extents;
    final LongAdder written = new LongAdder();
    final LongAdder read = new LongAdder();
    private final LongAdder stubs = new LongAdder();
    private final LongAdder liveBytes = new LongAdder();

    private volatile long fileBytes;

    public SpilledRecords(SpillFile file, SpillSizes sizes) {
        this.file = file;
        this.sizes = sizes;
        extents = new Extents(sizes.extentBytes());
    }

    /** Call for each stub that is put in a slot, a copy too. Its record is kept until {@link #release}. */
    public void retain(long stub) {
        count(stub, 1);
    }

    /** Call when a stub's slot is freed, and so no reader holds it. */
    public void release(long stub) {
        count(stub, -1);
    }

    /** Keeps the record at that position from being overwritten, whatever becomes of its stub, until {@link #unpin}. */
    public void pin(long position) {
        extents.add(position, 1);
    }

    public void unpin(long position) {
        extents.add(position, -1);
    }

    private void count(long stub, long times) {
        extents.add(Stub.position(stub), times * Stub.recordBytes(stub));
        stubs.add(times);
        liveBytes.add(times * Stub.length(stub));
    }

    /** The address of the stub's whole version, until this thread next fetches. It waits for the disk. */
    public long fetch(long stub) {
        Fetch fetch = Fetch.begin(this);
        fetch.add(stub);
        fetch.run();
        return fetch.version(0);
    }

    /** When a version's timer is due, or 0. It waits for the disk only if the version is a stub that {@linkplain Stub#lacks lacks} the field. */
    public long timer(long row, int field, int offset) {
        return FailureMark.dueTime(timerField(row, field, offset));
    }

    private long timerField(long row, int field, int offset) {
        int form = Version.form(row);
        if (!Version.isStub(form)) return Version.integer(row, form, field, offset);
        return Stub.lacks(row, field) ? Version.integer(fetch(row), form, field, offset) : Stub.timer(row, field);
    }

    /** A test for the stubs whose records should be written anew, if the file has enough waste for that. */
    public Optional<LongPredicate> toCompact() {
        BitSet wasteful = extents.wasteful();
        return wasteful.isEmpty()
                ? Optional.empty()
                : Optional.of(stub -> wasteful.get(extents.numberOf(Stub.position(stub))));
    }

    /** Cuts the free end off the file, once that is an eighth of it. */
    public synchronized void shorten() throws IOException {
        long end = extents.end();
        if (fileBytes - end <= fileBytes / 8) return;
        file.truncate(end);
        fileBytes = end;
    }

    /** As {@link Extents#allocate}, but never in an end of the file that is being cut off. */
    synchronized long allocate(int bytes) {
        return extents.allocate(bytes);
    }

    synchronized void wroteUpTo(long end) {
        if (end > fileBytes) fileBytes = end;
    }

    public Status.Spill usage() {
        return new Status.Spill(stubs.sum(), liveBytes.sum(), fileBytes, written.sum(), read.sum());
    }
}
