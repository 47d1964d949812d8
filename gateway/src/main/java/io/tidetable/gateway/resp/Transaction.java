package io.tidetable.gateway.resp;

import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import java.util.ArrayList;
import java.util.List;

/** The commands between MULTI and EXEC. Only reads are taken, and one command that is refused aborts them all. */
final class Transaction {
    /** Queued commands are outside the node's budget for large requests, so they must stay small. */
    private static final int MAX_BYTES = 128 << 10;

    private static final int BYTES_PER_WORD = 16;

    private final List<RowQuery> queries = new ArrayList<>();
    private int keys;
    private long bytes;
    private boolean aborted;

    /** @throws Failure if the command is refused; the caller then aborts */
    void add(Command command) {
        if (!RowQuery.COMMANDS.contains(command.name()))
            throw Failure.Kind.INVALID.because(
                    "a transaction may only read rows: send these commands in a plain pipeline");
        RowQuery query = RowQuery.of(command);
        if (aborted) return;
        keys += query.keys().size();
        GatewayLimits.checkKeyCount(keys);
        for (byte[] word : command.arguments()) bytes += BYTES_PER_WORD + word.length;
        if (bytes > MAX_BYTES)
            throw Failure.Kind.TOO_LARGE.because("a transaction's commands take at most " + MAX_BYTES + " bytes");
        queries.add(query);
    }

    void abort() {
        aborted = true;
        queries.clear();
    }

    Plan execute(ReadCommands reads) {
        Connection connection = reads.connection();
        if (aborted)
            return Plan.local(
                    Footprint.NOTHING,
                    () -> connection
                            .reply()
                            .error("EXECABORT", "nothing ran, since a command in the transaction was refused"));
        if (queries.isEmpty())
            return Plan.local(Footprint.NOTHING, () -> connection.reply().array(0));
        return reads.read(RowQuery.together(queries));
    }
}
