package io.tidetable.client;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.RowUpdate;

/** An update changed nothing, since a condition did not hold or a sum did not fit in 64 bits. Sending it again under the same identity gives the same answer. */
public final class UnmetConditionException extends RefusedException {
    private final long epoch;

    public UnmetConditionException(long epoch, RowUpdate update) {
        super(Refusal.UNMET_CONDITION, "the update was not applied: " + possibleCauses(update));
        this.epoch = epoch;
    }

    private static String possibleCauses(RowUpdate update) {
        if (!update.isConditional()) return "a sum did not fit in 64 bits";
        if (update.edits().stream().noneMatch(RowUpdate.Edit::add)) return "a condition did not hold";
        return "a condition did not hold, or a sum did not fit in 64 bits";
    }

    /** A committed epoch, no earlier than the one that judged it. The session's later reads show it or a newer one. */
    public long epoch() {
        return epoch;
    }
}
