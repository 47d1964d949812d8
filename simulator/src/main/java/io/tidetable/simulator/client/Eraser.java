package io.tidetable.simulator.client;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Erases a key that producers have used as a target, so that it is in other partitions' lineage too. It then searches
 * the files of each node that the cluster says has finished.
 */
public final class Eraser {
    static final Ledger.Key KEY = new Ledger.Key(Ledger.TARGETS, "t~forget-me");

    /** Lineage leaves out the start that a column's strings share. */
    private static final byte[] TRACE = "forget-me".getBytes(StandardCharsets.UTF_8);

    private static final long POLL_NANOS = 100 * MILLI;

    private final Clients clients;
    private final Connections connections;
    private final ClusterState state;
    private final List<Write.Update> deletes = new ArrayList<>();
    private boolean purging;
    private String awaited = "the erasure has not begun";

    /** @param state the control log's own */
    public Eraser(Clients clients, ClusterState state) {
        this.clients = clients;
        this.state = state;
        connections = new Connections(clients);
        clients.namesErasable = true;
    }

    public void start() {
        clients.namesErasable = false;
        step();
    }

    /** Empty once the key is gone. */
    public String awaited() {
        return awaited;
    }

    private void step() {
        if (awaited.isEmpty()) return;
        clients.world.timeline.after(POLL_NANOS, this::step);
        if (connections.map() == null || !allWritesAnswered()) return;
        if (purging) askProgress();
        else if (deleteEverywhere()) askForPurge();
    }

    /** A write that is still under way would bring the key back. One whose fate nobody learns leaves nothing to check. */
    private boolean allWritesAnswered() {
        boolean answered = clients.history.writes.stream()
                .filter(write ->
                        write instanceof Write.Event event ? event.target.equals(KEY) : deletes.contains(write))
                .allMatch(write -> write.acknowledged() || write.refused);
        if (!answered && clients.unfinished() == 0) awaited = "";
        return answered;
    }

    /** Returns whether every table has had its delete. */
    private boolean deleteEverywhere() {
        int before = deletes.size();
        for (int table = Ledger.ACCOUNTS; table < state.job().catalog().tables().size(); table++) {
            if (Outputs.isLog(state.job().catalog().tables().get(table).name())) continue;
            var row = new Ledger.Key(table, KEY.name());
            if (deletes.stream().anyMatch(delete -> delete.key.equals(row) && delete.acknowledged())) continue;
            deletes.add(new Write.Update(clients.history, row, clients.world.now(), Write.Update.Kind.DELETE, 0));
            new UpdateTries(clients, connections, deletes.getLast(), true).start(() -> {});
        }
        return deletes.size() == before;
    }

    private long epoch() {
        return deletes.stream().mapToLong(delete -> delete.epoch).max().orElseThrow();
    }

    private void askForPurge() {
        awaited = "the purge is not taken";
        long epoch = epoch();
        int covered = deletes.size();
        connections.call(clients.anyServer(), id -> new AdminRequest.Purge(id, epoch), answer -> {
            // A deploy may have added a table meanwhile, whose delete needs a later purge.
            purging |= answer.reply() instanceof Reply.Done && deletes.size() == covered;
        });
    }

    private void askProgress() {
        connections.call(clients.anyServer(), id -> new Request.GetPurge(id, epoch()), answer -> {
            if (awaited.isEmpty() || !(answer.reply() instanceof Reply.PurgeProgress left)) return;
            if (left.partitions() == 0) search(left.nodes());
            awaited = left.nodes().isEmpty() ? "" : "the erasure waits: " + left;
            if (awaited.isEmpty()) clients.world.trace.count("erasures", 1);
        });
    }

    /** The machines whose disks have the key. */
    public List<Server> holders() {
        return clients.world.servers.stream()
                .filter(server -> !server.drive().filesWith(TRACE).isEmpty())
                .toList();
    }

    /** Call at the end of a run too, since a late message must not bring the key back. */
    public void searchAgain() {
        if (purging && awaited.isEmpty()) search(List.of());
    }

    /** A retired machine is out of reach, and so is a backup of a disk. */
    private void search(List<String> unfinished) {
        for (Server server : holders()) {
            if (unfinished.contains(server.name)
                    || state.retired().contains(server.name)
                    || server.drive().isCopy()) continue;
            throw new Violation(
                    "Erased", server + " still has the key in " + server.drive().filesWith(TRACE));
        }
    }
}
