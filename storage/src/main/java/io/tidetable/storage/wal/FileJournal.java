package io.tidetable.storage.wal;

import io.tidetable.core.spi.storage.Journal;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Group commit: whatever was appended during one sync goes into the next. */
public final class FileJournal implements Journal {

    /** A snapshot has no {@code synced}, and only a snapshot may have {@code purged}. */
    private record Entry(
            byte[] record,
            @Nullable Runnable synced,
            @Nullable Runnable purged) {}

    private final Folder folder;
    private final JournalFiles files;

    // The protocol thread's.
    private @Nullable List<byte[]> recovered;
    private @Nullable Runnable purged;
    private long snapshotBytes;
    private long appendedBytes;

    // Guarded by this.
    private List<Entry> queue = new ArrayList<>();
    private long queuedBytes;
    private boolean draining;

    /** The journal thread's. The first write copies these into a new file sequence, and so never follows a torn tail. */
    private @Nullable List<byte[]> carried;

    public FileJournal(Folder folder, long seed) throws IOException {
        this.folder = folder;
        this.files = new JournalFiles(folder, seed);
        List<byte[]> records = files.open();
        recovered = records;
        carried = List.copyOf(records);
        for (byte[] record : records) appendedBytes += record.length;
    }

    @Override
    public List<byte[]> recover() {
        List<byte[]> records = recovered;
        if (records == null) throw new IllegalStateException("the journal was already recovered");
        recovered = null;
        return records;
    }

    @Override
    public void append(List<Write> writes) {
        List<Entry> entries = new ArrayList<>(writes.size());
        for (Write write : writes) {
            appendedBytes += Frame.roundUp(
                    (long) write.record().length + Frame.FIXED_BYTES,
                    folder.disk().blockBytes());
            entries.add(new Entry(write.record(), write.synced(), null));
        }
        if (enqueue(entries)) drainLater();
    }

    /**
     * Waits for as many bytes as the last snapshot had, so that large snapshots at most double what is written. But an oversize
     * one holds an outage's updates, which the next commit makes needless, and a quiet node would keep its room for good.
     */
    @Override
    public boolean wantsSnapshot() {
        long usual = folder.sizes().journalBytes();
        return appendedBytes >= Math.max(usual, snapshotBytes) || snapshotBytes > JournalFiles.OVERSIZE * usual;
    }

    @Override
    public void snapshot(byte[] record) {
        snapshotBytes = record.length;
        appendedBytes = 0;
        if (enqueue(List.of(new Entry(record, null, purged)))) drainLater();
        purged = null;
    }

    @Override
    public void purgeAtNextSnapshot(Runnable done) {
        purged = done;
    }

    /** Any thread. */
    public JournalFiles.Verified verify() throws IOException {
        return files.verify();
    }

    public long diskBytes() {
        return files.diskBytes();
    }

    /** Returns whether the journal's thread must be woken. That is done without the lock, for which the thread would wait at once. */
    private synchronized boolean enqueue(List<Entry> entries) {
        queue.addAll(entries);
        for (Entry entry : entries) queuedBytes += entry.record().length;
        folder.checkQueue(queuedBytes);
        boolean idle = !draining;
        draining = true;
        return idle;
    }

    private synchronized boolean keepsDraining() {
        draining = !queue.isEmpty();
        return draining;
    }

    private void drainLater() {
        folder.tasks().run(folder.threads().journal(), this::drain);
    }

    private synchronized List<Entry> takeGroup() {
        List<Entry> group = queue;
        queue = new ArrayList<>();
        queuedBytes = 0;
        return group;
    }

    private void drain() throws IOException {
        List<byte[]> records = new ArrayList<>();
        List<Runnable> callbacks = new ArrayList<>();
        List<Runnable> purges = new ArrayList<>(0);
        int base = -1;
        if (carried != null) {
            records.addAll(carried);
            base = records.size();
            carried = null;
        }
        for (Entry entry : takeGroup()) {
            if (entry.synced() != null) {
                callbacks.add(entry.synced());
            } else {
                records.clear();
                base = 1;
            }
            if (entry.purged() != null) purges.add(entry.purged());
            records.add(entry.record());
        }
        if (!purges.isEmpty()) files.deleteIdle();
        if (base >= 0) files.switchFile(base);
        files.write(records);
        folder.tasks().postUrgently(() -> callbacks.forEach(Runnable::run));
        if (!purges.isEmpty()) {
            files.deleteIdle();
            folder.tasks().post(() -> purges.forEach(Runnable::run));
        }
        files.deleteIdleIfOversize();
        if (keepsDraining()) drainLater();
    }
}
