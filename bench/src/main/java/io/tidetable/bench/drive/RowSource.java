package io.tidetable.bench.drive;

import io.tidetable.bench.gateway.PortClient;
import io.tidetable.bench.load.Target;
import io.tidetable.client.ReadResult;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import java.util.concurrent.CompletableFuture;

/** The way by which one reader gets its rows. Event loop only. */
interface RowSource {
    /** @param checked whether the row's values are needed */
    CompletableFuture<ReadResult> get(Target target, RowKey row, boolean checked);

    /** Sends what has been asked for in this tick. */
    default void flush() {}

    static RowSource of(Session session) {
        return (_, row, _) -> session.getAsync(row);
    }

    static RowSource of(PortClient port) {
        return new RowSource() {
            @Override
            public CompletableFuture<ReadResult> get(Target target, RowKey row, boolean checked) {
                return port.get(target, checked);
            }

            @Override
            public void flush() {
                port.flush();
            }
        };
    }
}
