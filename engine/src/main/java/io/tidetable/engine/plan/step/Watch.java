package io.tidetable.engine.plan.step;

import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.WatchDates;
import io.tidetable.wire.catalog.UnnamedChanges;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table whose changes the job takes.
 *
 * @param lastRound the last round that writes the table. Its changes are sent on at the end of that one.
 * @param expiryStage the stage that removes an expired row, given its key
 * @param sinceMillis as {@link WatchDates#since}
 * @param change the row's key, the cause, whether the row existed, whether it exists, and then the copies
 * @param then the job's own steps
 * @param publishes the step to the output that other jobs copy the table from, if the job publishes it
 * @param looksUpCopy whether a change may lead the job to look up a copy of another job's table
 * @param letterSource see {@code ChangeLetters}
 */
public record Watch(
        int table,
        int lastRound,
        int expiryStage,
        long sinceMillis,
        Shape change,
        List<Copy> copies,
        List<Step> then,
        List<Step> publishes,
        boolean isOfCopy,
        boolean looksUpCopy,
        String letterSource) {
    /** Before the table's name, in that of the source of its changes' dead letters. */
    public static final String LETTERS_PREFIX = UnnamedChanges.PREFIX;

    public static final int OWN_FIELDS = 4;

    public List<Step> allSteps() {
        return Stream.concat(publishes.stream(), then.stream()).toList();
    }

    /**
     * @param position of a field of the table
     * @param named whether the job has asked for it
     * @param published whether the table's copies need it
     */
    public record Copy(int position, boolean after, boolean named, boolean published) {}
}
