package io.tidetable.core.read;

import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.RowList;

/** Answers a {@link Request.ReadRows} with what {@link PlainReads} finds at once. Each thread has one. */
final class ListedReads {
    private static final ThreadLocal<ListedReads> OF_THREAD = ThreadLocal.withInitial(ListedReads::new);

    private final ReadList asked = new ReadList();
    private final RowList rows = new RowList();
    private final Lookups lookups = new Lookups(asked, rows);

    private ListedReads() {}

    static ListedReads ofThisThread() {
        return OF_THREAD.get();
    }

    Reply.Rows answer(Request.ReadRows request, PlainReads reads) {
        asked.open(request);
        try {
            while (asked.advance()) {
                reads.answer(lookups);
                lookups.clear();
            }
            return rows.toReply(request.id());
        } finally {
            lookups.clear();
            asked.close();
            rows.clear();
        }
    }
}
