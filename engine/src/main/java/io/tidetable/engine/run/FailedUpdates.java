package io.tidetable.engine.run;

import io.tidetable.engine.job.Catalogs;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * R5: the dead letters of a task's updates whose sums did not fit. They are put at the head of its first input, which so
 * records the rule too: if an update overflows in lineage without such a letter, an earlier release let it saturate.
 */
final class FailedUpdates {
    private static final String STAGE = "(update)";

    private final Plan plan;
    private final DeadLetters letters;
    private final Slots first;
    private final Buffer encoded = new Buffer();

    FailedUpdates(Plan plan, DeadLetters letters) {
        this.plan = plan;
        this.letters = letters;
        first = new Slots(plan.stages().get(Plan.DEAD_LETTER_STAGE).input());
    }

    void add(RowUpdate update, ArithmeticException overflow) {
        String table = update.table() < plan.tables().size()
                ? plan.tables().get(update.table()).shape().name()
                : "number " + update.table();
        String cause = "%s, so an update did not change table '%s', key '%s'"
                .formatted(overflow.getMessage(), table, new String(update.key(), StandardCharsets.UTF_8));
        byte[] body = RowUpdate.CODEC.encode(update);
        encoded.addVarint(Plan.DEAD_LETTER_STAGE);
        letters.of(cause, STAGE, "", body, 0, body.length).encode(encoded);
    }

    /** The letters added since the last call, and then the input. */
    byte[] before(byte[] input) {
        if (encoded.size() == 0) return input;
        encoded.add(input, 0, input.length);
        byte[] both = encoded.toArray();
        encoded.truncate(0);
        return both;
    }

    /** Whether an input from lineage starts with such a letter. */
    boolean recordedIn(byte[] input) {
        if (input.length == 0 || input[0] != Plan.DEAD_LETTER_STAGE) return false;
        long start = encoded.fill(input, 0, input.length);
        first.decode(start + 1, start + input.length);
        int stage = first.shape().slot(Catalogs.STAGE);
        byte[] name = Memory.read(first.address(stage), first.length(stage));
        encoded.truncate(0);
        return Arrays.equals(name, STAGE.getBytes(StandardCharsets.UTF_8));
    }
}
