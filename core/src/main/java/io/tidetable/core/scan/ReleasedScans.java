package io.tidetable.core.scan;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;

/** Answers the listings and scans of clients up to 0.6.0, each page as a query of one partition. */
public final class ReleasedScans {
    private static final int MAX_CURSORS = 4096;

    private record PageId(long scan, int table, int partition, int page) {}

    private final Queries queries;

    /** The rank at which each awaited page starts. */
    private final SequencedMap<PageId, Long> ranks = new LinkedHashMap<>();

    public ReleasedScans(Queries queries) {
        this.queries = queries;
    }

    public void slice(Request.ScanFrom request, Caller caller) {
        var page = new PageId(request.scan(), request.table(), request.partition(), 0);
        read(
                request.id(),
                page,
                false,
                request.rank(),
                caller,
                part -> new Reply.Slice(request.id(), part.rows(), part.next()));
    }

    public void page(Request.Scan request, Caller caller) {
        var page = new PageId(request.scan(), request.table(), request.partition(), request.page());
        Long rank = page.page == 0 ? Long.valueOf(0) : ranks.remove(page);
        if (rank == null) {
            caller.reply(new Reply.Refused(
                    request.id(),
                    Refusal.EPOCH_GONE,
                    "page " + page.page + " is not the next of partition " + page.partition));
            return;
        }
        read(request.id(), page, request.deadlines(), rank, caller, part -> {
            if (!part.isLast())
                ranks.put(new PageId(page.scan, page.table, page.partition, page.page + 1), part.next());
            if (ranks.size() > MAX_CURSORS) ranks.pollFirstEntry();
            return new Reply.Page(request.id(), part.rows(), part.isLast());
        });
    }

    private void read(
            long id, PageId page, boolean deadlines, long rank, Caller caller, Function<Reply.Part, Reply> reply) {
        var query = new Request.Query(
                id,
                new Request.Query.Pinned(page.scan),
                Selection.allOf(page.table, deadlines),
                List.of(page.partition),
                new Request.Query.FromRank(rank),
                Request.Query.UNLIMITED);
        queries.answerPinned(
                query,
                page.scan,
                caller,
                answer -> caller.reply(
                        answer instanceof Reply.Parts found ? reply.apply(joined(found.parts())) : answer));
    }

    private static Reply.Part joined(List<Reply.Part> parts) {
        var rows = new ByteArrayOutputStream();
        parts.forEach(part -> rows.writeBytes(part.rows()));
        return new Reply.Part(rows.toByteArray(), parts.getLast().next());
    }
}
