package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.view.Problem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts the purges of history that erasures ask for, records the erasures that must wait, and says how far each has got. */
final class PurgeRequests {
    private static final int MAX_PENDING = 10_000;
    private static final int MAX_NOTES = 3;

    private final ClusterState state;

    /**
     * By number, the rows of the erasures that wait for records in event time, which must be deleted once more. The control
     * log cannot be purged, so they are in memory only, and a new controller needs them from the caller again.
     */
    private final Map<Long, List<ErasureState.Row>> rows = new HashMap<>();

    PurgeRequests(ClusterState state) {
        this.state = state;
    }

    void purge(AdminCall call, AdminRequest.Purge purge) {
        if (purge.epoch() > state.wholeEpoch()) call.refuse("epoch " + purge.epoch() + " has not committed");
        else if (purge.epoch() <= state.purges().wanted()) call.done();
        else call.propose(new Decision.Purge());
    }

    void record(AdminCall call, AdminRequest.RecordErasure request) {
        ErasureState next = request.erasure();
        Optional<ErasureState> known = state.purges().erasure(next.number());
        boolean repeats = known.equals(Optional.of(next));
        if (next.epoch() > state.wholeEpoch() || next.number() > next.epoch() || next.number() < 1)
            call.refuse("epoch " + next.epoch() + " has not committed, or is before the erasure");
        else if (!repeats
                && next.revision() != known.map(now -> now.revision() + 1).orElse(0))
            call.refuse(Refusal.EPOCH_GONE, "erasure " + next.number() + " has changed meanwhile");
        else if (known.isEmpty() && state.purges().pending().count() >= MAX_PENDING)
            call.refuse(MAX_PENDING + " erasures are pending; give many keys to each");
        else {
            remember(next, request.rows());
            if (repeats) call.done();
            else call.propose(new Decision.RecordErasure(next));
        }
    }

    private void remember(ErasureState erasure, List<ErasureState.Row> given) {
        rows.remove(erasure.number());
        long bytes =
                rows.values().stream().mapToLong(ErasureState.Row::bytesOf).sum() + ErasureState.Row.bytesOf(given);
        if (erasure.waitingRecords().isPresent() && !given.isEmpty() && bytes <= ErasureState.MAX_ROW_BYTES)
            rows.put(erasure.number(), given);
    }

    Reply pending(Request.GetErasures get) {
        return new Reply.Erasures(
                get.id(),
                state.committedMillis(),
                state.purges()
                        .pending()
                        .map(erasure ->
                                new Reply.PendingErasure(erasure, rows.getOrDefault(erasure.number(), List.of())))
                        .toList(),
                state.purges().wanted());
    }

    Reply progress(Request.GetPurge get) {
        if (get.epoch() > state.purges().wanted())
            return new Reply.Refused(get.id(), Refusal.INVALID, "there has been no erasure " + get.epoch());
        ErasureState erasure =
                state.purges().erasure(get.epoch()).orElse(new ErasureState(get.epoch(), 0, get.epoch(), List.of()));
        return state.purgeProgress(get.id(), erasure, needsKeys(erasure));
    }

    /** For the status: the erasures that will not end until somebody acts. */
    List<Problem> notes() {
        return state.purges()
                .pending()
                .filter(this::needsKeys)
                .limit(MAX_NOTES)
                .map(erasure ->
                        Problem.Code.ERASURE.note("erasure %d needs its keys again: run erase TABLES KEYS --resume %<d"
                                .formatted(erasure.number())))
                .toList();
    }

    private boolean needsKeys(ErasureState erasure) {
        return erasure.waitingRecords().isPresent() && !rows.containsKey(erasure.number());
    }
}
