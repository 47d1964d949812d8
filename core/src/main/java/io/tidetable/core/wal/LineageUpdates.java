package io.tidetable.core.wal;

import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The updates in lineage that has reached this node, of epochs that it does not know to have committed. A commit
 * acknowledges them too, so a caller may have its answer while the append and the commit are both still on their way here.
 */
final class LineageUpdates {
    private static final class Arrived {
        final long epoch;
        private final Supplier<List<LogEntry>> encoded;
        private @Nullable List<LogEntry> decoded;

        Arrived(HistoryChunk chunk) {
            epoch = chunk.id().to();
            encoded = Lineage.updatesOf(chunk);
        }

        List<LogEntry> updates() {
            if (decoded == null) decoded = encoded.get();
            return decoded;
        }
    }

    private final Map<Integer, List<Arrived>> byPartition = new HashMap<>();

    void arrived(List<HistoryChunk> lineage) {
        for (HistoryChunk chunk : lineage) {
            if (chunk.id().last())
                byPartition
                        .computeIfAbsent(chunk.id().partition(), _ -> new ArrayList<>(1))
                        .add(new Arrived(chunk));
        }
    }

    /** The highest stamp among the partition's updates that pass the test, or 0. */
    long lastStamp(int partition, Predicate<LogEntry> wanted) {
        return byPartition.getOrDefault(partition, List.of()).stream()
                .flatMap(arrived -> arrived.updates().stream())
                .filter(wanted)
                .mapToLong(LogEntry::stamp)
                .max()
                .orElse(0);
    }

    /** Forgets the lineage of epochs up to that one. */
    void dropUpTo(long epoch) {
        byPartition.values().removeIf(held -> held.removeIf(arrived -> arrived.epoch <= epoch) && held.isEmpty());
    }
}
