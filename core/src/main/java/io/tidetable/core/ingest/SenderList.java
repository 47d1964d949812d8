package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.Sender;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** P6: tells the controller who sends through this node, so that it knows whom to wait for if this node is lost. */
final class SenderList {
    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Supplier<Set<Sender>> current;
    private Set<Sender> told = new LinkedHashSet<>();

    /** Those that have turned to this node again. The controller must hear of that, though they were still listed. */
    private final Set<Sender> returned = new HashSet<>();

    private long toldTakeover = -1;
    private boolean due;

    SenderList(Context context, Lease lease, Supplier<Set<Sender>> current) {
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.current = current;
    }

    /** Names the sender without waiting for the next heartbeat. */
    void arrived(Sender sender) {
        returned.add(sender);
        if (!due) context.host().execute(this::tell);
        due = true;
    }

    /** Sends what has changed, or the whole list to a controller that has none. */
    void tell() {
        due = false;
        if (!state.participates(context.self())) {
            toldTakeover = -1;
            return;
        }
        boolean whole = toldTakeover != state.takeovers();
        toldTakeover = state.takeovers();
        Set<Sender> before = whole ? Set.of() : told;
        told = current.get();
        // A stream that a port passes on is listed only this once, in case the controller is waiting for it.
        for (Sender sender : returned)
            if (!sender.reports() && !told.contains(new Sender(sender.stream(), true))) told.add(sender);
        List<Sender> arrived = told.stream()
                .filter(sender -> !before.contains(sender) || returned.contains(sender))
                .toList();
        List<Sender> gone =
                before.stream().filter(sender -> !told.contains(sender)).toList();
        returned.clear();
        if (whole || !arrived.isEmpty() || !gone.isEmpty())
            context.tellController(new ToController.Senders(whole, arrived, gone, lease.directoryVersion()));
    }
}
