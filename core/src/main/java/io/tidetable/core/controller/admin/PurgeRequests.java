package io.tidetable.core.controller.admin;

import static java.util.function.Predicate.not;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.view.Problem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts the purges of history that erasures ask for, records the erasures that must wait, and says how far each has got. */
final class PurgeRequests {
    private static final int MAX_PENDING = 10_000;
    private static final int MAX_NOTES = 3;

    private final ClusterState state;

    /**
     * By number, the rows of the erasures that wait for records in event time or for a job, or that watch an output.
     * The control log cannot be purged, so they are in memory only, and a new controller needs them from the caller again.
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
        boolean repeats = known.map(ErasureState::unchecked).equals(Optional.of(next.unchecked()));
        if (next.epoch() > state.wholeEpoch() || next.number() > next.epoch() || next.number() < 1)
            call.refuse("epoch " + next.epoch() + " has not committed, or is before the erasure");
        else if (!repeats
                && next.revision() != known.map(now -> now.revision() + 1).orElse(0))
            call.refuse(Refusal.EPOCH_GONE, "erasure " + next.number() + " has changed meanwhile");
        else if (known.isEmpty() && state.purges().pending().count() >= MAX_PENDING)
            call.refuse(MAX_PENDING + " erasures are pending; give many keys to each");
        else {
            remember(next.number(), next.waitingRecords().isPresent() ? request.rows() : List.of());
            if (repeats) call.done();
            else call.propose(new Decision.RecordErasure(next));
        }
    }

    void record(AdminCall call, AdminRequest.RecordJointErasure request) {
        JointErasure next = state.namedJobs()
                .erasure(request.erasure().number())
                .map(request.erasure()::mergedWith)
                .orElse(request.erasure());
        if (!next.isOpen()) rows.remove(keyOf(next));
        else if (!request.rows().isEmpty()) remember(keyOf(next), request.rows());
        call.propose(new Decision.RecordJointErasure(request.erasure()));
    }

    /** A joint erasure may have the same number as its part in main. */
    private static long keyOf(JointErasure joint) {
        return -joint.number();
    }

    private void remember(long number, List<ErasureState.Row> given) {
        rows.remove(number);
        if (given.isEmpty()) return;
        // An erasure that only watches outputs will hardly need its rows.
        if (!hasRoomFor(given))
            state.namedJobs()
                    .awaitingErasures()
                    .filter(joint -> joint.awaited().isEmpty())
                    .forEach(joint -> rows.remove(keyOf(joint)));
        if (hasRoomFor(given)) rows.put(number, given);
    }

    private boolean hasRoomFor(List<ErasureState.Row> given) {
        long bytes = rows.values().stream().mapToLong(ErasureState.Row::bytesOf).sum();
        return bytes + ErasureState.Row.bytesOf(given) <= ErasureState.MAX_ROW_BYTES;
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
                state.purges().wanted(),
                state.namedJobs()
                        .awaitingErasures()
                        .filter(not(this::needsKeys))
                        .map(joint -> new JointErasure.WithRows(joint, rows.getOrDefault(keyOf(joint), List.of())))
                        .toList());
    }

    Reply parts(Request.GetJointErasure get) {
        return state.namedJobs()
                .erasure(get.number())
                .<Reply>map(erasure -> !get.readsKept() && hasFurtherTables(erasure)
                        ? beyondTheCaller(get.id(), erasure)
                        : new Reply.ErasureParts(get.id(), erasure, needsKeys(erasure)))
                .orElseGet(() ->
                        new Reply.Refused(get.id(), Refusal.INVALID, "there has been no erasure " + get.number()));
    }

    Reply progress(Request.GetPurge get) {
        if (get.epoch() > state.purges().wanted())
            return new Reply.Refused(get.id(), Refusal.INVALID, "there has been no erasure " + get.epoch());
        Optional<JointErasure> wider = state.namedJobs()
                .erasure(get.epoch())
                .filter(joint -> !get.onlyHere() && (hasFurtherTables(joint) || hasFurtherJobs(joint)));
        if (wider.isPresent()) return beyondTheCaller(get.id(), wider.get());
        ErasureState erasure =
                state.purges().erasure(get.epoch()).orElse(new ErasureState(get.epoch(), 0, get.epoch(), List.of()));
        return state.purgeProgress(get.id(), erasure, needsKeys(erasure));
    }

    private boolean hasFurtherTables(JointErasure joint) {
        return joint.undecidedTables().stream().anyMatch(this::exists)
                || joint.kept().stream().anyMatch(table -> table.erasure() > 0);
    }

    /** A job that has just begun to follow a watched output has no part yet. */
    private boolean hasFurtherJobs(JointErasure joint) {
        return joint.parts().stream().anyMatch(part -> part.job() > JobDirectory.MAIN_NUMBER)
                || state.namedJobs().directory().jobs().stream()
                        .flatMap(job -> job.names().follows().stream())
                        .map(JointErasure.Part::watched)
                        .anyMatch(joint.parts()::contains);
    }

    /** The caller would take the parts that it can see for the whole erasure, and report it done too early. */
    private static Reply beyondTheCaller(long id, JointErasure joint) {
        return new Reply.Refused(
                id,
                Refusal.INVALID,
                ("erasure %d has gone on into further tables or jobs, which this client cannot see. Upgrade the client, or run"
                                + " erase --resume %<d with the command of the nodes' release")
                        .formatted(joint.number()));
    }

    /** For the status: the erasures that will not end until somebody acts. */
    List<Problem> notes() {
        Stream<String> lackKeys = Stream.concat(
                        state.purges().pending().filter(this::needsKeys).map(ErasureState::number),
                        state.namedJobs()
                                .awaitingErasures()
                                .filter(this::needsKeys)
                                .map(JointErasure::number))
                .map("erasure %d needs its keys again: run erase TABLES KEYS --resume %<d"::formatted);
        Stream<String> undecided = state.namedJobs().erasures().stream()
                .filter(joint -> joint.undecidedTables().stream().anyMatch(this::exists))
                .map(joint -> "erasure %d has found its keys in further tables: run erase --resume %<d"
                        .formatted(joint.number()));
        return Stream.concat(lackKeys, undecided)
                .limit(MAX_NOTES)
                .map(Problem.Code.ERASURE::note)
                .toList();
    }

    private boolean exists(String table) {
        return state.job().catalog().tableIndex(table) >= 0
                || state.namedJobs()
                        .directory()
                        .find(job -> job.names().tables().contains(table))
                        .isPresent();
    }

    private boolean needsKeys(JointErasure erasure) {
        return !rows.containsKey(keyOf(erasure))
                && !erasure.awaited().stream().allMatch(state.namedJobs().directory()::wasRemoved);
    }

    private boolean needsKeys(ErasureState erasure) {
        return erasure.waitingRecords().isPresent() && !rows.containsKey(erasure.number());
    }
}
