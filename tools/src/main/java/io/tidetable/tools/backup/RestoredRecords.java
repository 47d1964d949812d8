package io.tidetable.tools.backup;

import io.tidetable.tools.input.StreamWriter;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.catalog.Outputs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Loads an output's log for the followers of a restored cluster. Records keep their numbers and times. Epoch numbers start again, so all
 * records get {@link Outputs#RESTORED_EPOCH}.
 *
 * @param afterMillis records of this batch time or an earlier one are left out
 */
record RestoredRecords(StoredRows log, long afterMillis) implements BackupSinks.Loader {
    @Override
    public void addTo(StreamWriter writer, long deadline) throws IOException {
        BackupSinks.add(writer, Outputs.RESTORED_KEY, deadline, Outputs.Chunk.EMPTY_HEAD.toRow());
        log.forEach((key, _, row) -> {
            String name = new String(key, StandardCharsets.US_ASCII);
            Outputs.Chunk chunk = Outputs.Chunk.of(row);
            if (StoredRows.isOwnChunk(key)) {
                if (chunk.timeMillis() > afterMillis) BackupSinks.add(writer, name, deadline, renumbered(chunk));
            } else if (Outputs.shardNamedBy(key) >= 0)
                BackupSinks.add(writer, name, Deadlines.NEVER, renumbered(chunk));
            else if (name.equals(Outputs.GAP_KEY)) BackupSinks.add(writer, name, deadline, renumbered(chunk));
        });
    }

    /** Epoch 0 means none, and stays. */
    private static byte[] renumbered(Outputs.Chunk chunk) {
        return new Outputs.Chunk(
                        chunk.number(),
                        Math.min(chunk.epoch(), Outputs.RESTORED_EPOCH),
                        chunk.timeMillis(),
                        chunk.first(),
                        Math.min(chunk.previousEpoch(), Outputs.RESTORED_EPOCH),
                        chunk.records())
                .toRow();
    }
}
