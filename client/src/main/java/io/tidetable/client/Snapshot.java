package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.function.Consumer;

/** All tables and streams at one epoch, which every node keeps readable until this is closed. Its calls block. */
public interface Snapshot extends AutoCloseable {
    long epoch();

    Catalog catalog();

    /**
     * Hands over a table's rows, page by page in no particular order, on that many threads at once. If an owner is lost
     * meanwhile, it fails with {@link RefusedException}: take a new snapshot and start again.
     */
    void scan(String table, int threads, Consumer<RowPage> pages);

    /** Where every stream stood. */
    List<Reply.StreamOffset> streams();

    @Override
    void close();
}
