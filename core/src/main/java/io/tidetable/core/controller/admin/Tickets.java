package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps a try of an admin call that a link has held up from acting a second time, or from undoing a later call. Each call
 * takes a ticket first. They hold for one controller, since the next does not know which of them have been used.
 */
final class Tickets {
    private final ClusterState state;
    private final Map<String, Long> lastUsedBySubject = new HashMap<>();
    private long issued;

    Tickets(ClusterState state) {
        this.state = state;
    }

    Reply.Ticket issue(long id) {
        return new Reply.Ticket(id, state.takeovers(), ++issued);
    }

    /** The answer, unless the request is to be carried out. */
    Optional<Reply> settled(Request.Ticketed call) {
        long last = lastUsedBySubject.getOrDefault(subject(call.request()), 0L);
        if (call.takeover() != state.takeovers() || call.number() > issued)
            return Optional.of(new Reply.Refused(
                    call.id(), Refusal.EPOCH_GONE, "the controller has changed since this call began"));
        if (call.number() < last)
            return Optional.of(new Reply.Refused(
                    call.id(),
                    Refusal.INVALID,
                    "a later command has overtaken this one: run it again if it is still wanted"));
        return call.number() == last ? Optional.of(new Reply.Done(call.id())) : Optional.empty();
    }

    void used(Request.Ticketed call) {
        lastUsedBySubject.put(subject(call.request()), call.number());
    }

    private static String subject(AdminRequest request) {
        return switch (request) {
            case AdminRequest.Deploy _, AdminRequest.RestoreJob _, AdminRequest.RollBack _, AdminRequest.Pause _ ->
                "job";
            case AdminRequest.AddJob add -> "job named " + add.job().name();
            case AdminRequest.ChangeJob(long _, JobChange change) ->
                change.getClass().getSimpleName() + " " + change.job();
            case AdminRequest.DropTable drop -> "table " + drop.table();
            case AdminRequest.Drain drain -> "node " + drain.node();
            default -> request.getClass().getSimpleName();
        };
    }
}
