package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a sink reads: its output, and before that its {@link Inheritance}. Any thread. */
interface SinkPages {
    CompletableFuture<OutputPage> read(OutputCursor cursor, int limit, Duration wait);

    /** Whether the cursor is in this cluster's records, and not in those of a backup. */
    static boolean isOwn(OutputCursor cursor, Tidetable cluster) {
        return cursor.cluster() == 0 || cursor.cluster() == cluster.map().cluster();
    }

    static SinkPages of(Tidetable cluster, String output) {
        var known = new AtomicReference<@Nullable Inheritance>();
        return (cursor, limit, wait) -> {
            if (isOwn(cursor, cluster)) return cluster.readOutputAsync(output, cursor, limit, wait);
            return CompletableFuture.supplyAsync(
                    () -> {
                        Inheritance inheritance = known.get();
                        if (inheritance == null) {
                            inheritance = Inheritance.of(cluster, output);
                            known.set(inheritance);
                        }
                        return inheritance.read(cursor, limit);
                    },
                    Thread::startVirtualThread);
        };
    }
}
