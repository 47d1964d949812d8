package io.tidetable.engine.deadletter;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;

/**
 * R5: the dead letters of a task's updates whose sums did not fit. They are folded at the head of its first input, and so recorded.
 */
public final class FailedUpdates {
    private static final String STAGE = "(update)";

    /** In the {@code Gatherer}'s form. */
    public final Buffer letters = new Buffer();

    private final Plan plan;
    private final DeadLetters maker;

    public FailedUpdates(Plan plan, DeadLetters maker) {
        this.plan = plan;
        this.maker = maker;
    }

    public void add(RowUpdate update, ArithmeticException overflow) {
        String table = update.table() < plan.tables().size()
                ? plan.tables().get(update.table()).shape().name()
                : "number " + update.table();
        String cause = "%s, so an update did not change table '%s', key '%s'"
                .formatted(overflow.getMessage(), table, new String(update.key(), StandardCharsets.UTF_8));
        byte[] body = RowUpdate.CODEC.encode(update);
        letters.addVarint(Plan.DEAD_LETTER_STAGE);
        maker.of(cause, STAGE, "", body, 0, body.length).encode(letters);
    }
}
