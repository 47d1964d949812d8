package io.tidetable.simulator.check;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A read shows just what the epoch that it names holds, and two reads at one epoch agree, also where the model cannot tell. */
public final class P3Whole implements Invariant {
    private record Version(Ledger.Key key, long epoch) {}

    private final Epochs epochs;

    public P3Whole(Epochs epochs) {
        this.epochs = epochs;
    }

    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (!(request instanceof Request.Read read && reply instanceof Reply.Row row)) return;
        require(epochs.isCommitted(row.epoch()), () -> server + " served epoch " + row.epoch() + " uncommitted");
        require(
                !read.exact() || row.epoch() == read.epoch(),
                () -> server + " served epoch " + row.epoch() + " in place of " + read.epoch());
    }

    @Override
    public void atEnd(History history, Model model) {
        Map<Version, History.Read> first = new HashMap<>();
        for (History.Read read : history.reads) {
            String difference = model.difference(read.key(), read.epoch(), read.row());
            require(difference.isEmpty(), () -> difference + ", in the read " + read);
            History.Read other = first.computeIfAbsent(new Version(read.key(), read.epoch()), _ -> read);
            require(Arrays.equals(other.row(), read.row()), () -> read + " after " + other);
        }
        for (History.Scan scan : history.scans) {
            scan.rows().forEach((key, row) -> {
                History.Read read = first.get(new Version(key, scan.epoch()));
                require(read == null || Arrays.equals(read.row(), row), () -> "a scan differs from " + read);
            });
        }
    }
}
