package io.tidetable.tools.backup;

import io.tidetable.backup.part.PartReader;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.catalog.Outputs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** One table's rows in a backup, read by this process. */
record StoredRows(BackupStore store, List<BackupPart> parts) {
    private static final int PAGE_BYTES = 256 << 10;

    interface Visitor {
        /** @param deadline as {@link io.tidetable.wire.catalog.Deadlines} has it */
        void row(byte[] key, long deadline, byte[] packed);
    }

    /** Whether that key of an output's log names records of the backup's own cluster. */
    static boolean isOwnChunk(byte[] key) {
        return Outputs.shardNamedBy(key) >= 0 && !Arrays.equals(key, Outputs.headKey(Outputs.shardNamedBy(key)));
    }

    void forEach(Visitor visitor) throws IOException {
        forEachEntry(entry -> {
            var value = new PackedReader(entry.bytes(), entry.valueFrom(), entry.to());
            long deadline = Packed.unzigzag(value.varint());
            visitor.row(entry.key(), deadline, Arrays.copyOfRange(entry.bytes(), value.position(), entry.to()));
        });
    }

    /** In the form of a scan with deadlines. */
    void forEachPage(Consumer<byte[]> pages) throws IOException {
        var page = new ByteArrayOutputStream();
        forEachEntry(entry -> {
            page.write(entry.bytes(), entry.from(), entry.to() - entry.from());
            if (page.size() < PAGE_BYTES) return;
            pages.accept(page.toByteArray());
            page.reset();
        });
        if (page.size() > 0) pages.accept(page.toByteArray());
    }

    private void forEachEntry(PartReader.Visitor visitor) throws IOException {
        for (BackupPart part : parts) new PartReader(store, part).forEach(visitor);
    }
}
