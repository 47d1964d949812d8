package io.tidetable.engine.plan.step;

import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.catalog.UnnamedChanges;
import io.tidetable.wire.catalog.WatchDates;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One flow of a table's changes. A table may have several, which share its expiry stage.
 *
 * @param lastRound the last round that writes the table. Its changes are sent on at the end of that one.
 * @param expiryStage the stage that removes an expired row, given its key
 * @param sinceMillis as {@link WatchDates#since}
 * @param change the row's key, the cause, whether the row existed, whether it exists, and then the copies. For a history, the key
 *     and an encoded {@code PastChange}.
 * @param then the job's own steps
 * @param publishes the step to the output that other jobs copy the table from, if the job publishes it
 * @param looksUpCopy whether a change may lead the job to look up a copy of another job's table
 * @param letterSource see {@code ChangeLetters}
 * @param walk present if the flow has a table's existing rows to start with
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
        String letterSource,
        Taker taker,
        Optional<Walk> walk) {
    public enum Taker {
        JOB,
        /** It must get every change, also of an update that is given up and of an import that makes none for the job. */
        INDEX,
        /** As an index. Its one stage is keyed as the table is, so the changes are folded where and when they are sent. */
        HISTORY
    }

    /**
     * @param ownStage counts a partition's progress, in the partition and in the {@code lastRound}
     * @param sumStage counts that of all partitions, a round later
     */
    public record Walk(int ownStage, int sumStage) {}

    /** Before the table's name, in that of the source of its changes' dead letters. */
    public static final String LETTERS_PREFIX = UnnamedChanges.PREFIX;

    public static final int OWN_FIELDS = 4;

    /** Whether its taker must hear of an expiry in the epoch in which the row vanishes. The reader of an index checks each listed row. */
    public boolean needsPromptExpiry() {
        return taker != Taker.INDEX;
    }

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
