package io.tidetable.kafka.sink;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.wire.catalog.Predecessor;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.kafka.common.errors.GroupAuthorizationException;

/**
 * Where a sink starts whose cursor the brokers lack. On a topic that has never had a record, that is the output's first. Any
 * other topic may hold these records already, from the cluster that was backed up or from before the cursor was lost, so the
 * sink waits for an operator's {@code start}.
 *
 * <p>Parameters carry over through deploys and restores, so a start names an id, which is good once. The id is the cluster's,
 * and the number of starts that the output has used.
 *
 * <p>After a restore, the first records are those of the {@link Inheritance} that no earlier cluster's sink wrote. If the
 * earlier sink wrote records from after the backup, this cluster may make those again, so the start must accept repeats.
 * If the earlier sink passed records without writing them, the start must accept that too.
 *
 * <p>A sink that a restore has taken over has written records of its own, and so may its heir have. So its start must accept repeats.
 *
 * @param takenOver whether another cluster's sink has stopped this one since it turned to its own cluster's records
 * @param committed asks the brokers where such a sink stood
 */
record SinkStart(
        SinkSettings settings,
        SinkStreams streams,
        Inheritance inheritance,
        boolean takenOver,
        BiFunction<Predecessor, String, Optional<SinkProgress>> committed) {
    private static final String REPEAT = "+repeat", MISSED = "+missed";

    /** @throws IllegalStateException if the sink must wait for an operator */
    SinkProgress choose(boolean topicIsNew) {
        long used = streams.startsUsed();
        String named = isNamed(used) ? settings.start().split("@", 2)[0] : "";
        String where = named.replace(REPEAT, "").replace(MISSED, "");
        boolean inherits = where.isEmpty() || where.equals("oldest");
        Optional<SinkProgress> gaps = inherits ? predecessorsGaps() : Optional.empty();
        boolean pastBackup = !topicIsNew && predecessorWentPastBackup();
        boolean repeats = pastBackup || (takenOver && !topicIsNew);
        if (repeats && !pastBackup && !named.contains(REPEAT))
            throw new IllegalStateException(objectionAfterTakeover(named, used));
        if ((repeats && !named.contains(REPEAT)) || (gaps.isPresent() && !named.contains(MISSED)))
            throw new IllegalStateException(objection(repeats, gaps, used));
        if (where.equals("oldest")) return inherited(OutputCursor.oldest());
        if (!where.isEmpty())
            return at(inheritance.ownStart(
                    Futures.await(OutputCursor.from(where, streams.cluster().session()))));
        // The very first and not the oldest, so that the sink can count those that went before the brokers answered.
        if (topicIsNew) return inherited(OutputCursor.fromEpoch(1));
        throw new IllegalStateException(
                ("it has had records or another sink, and the brokers have no cursor of this sink, as after a restore"
                                + " or the loss of its consumer group, so records might be written twice. To go on, name a new"
                                + " topic, or deploy with %s=WHERE%s, where WHERE is oldest, now or an epoch%s")
                        .formatted(settings.startParameter(), id(used), inheritanceAdvice()));
    }

    private boolean predecessorWentPastBackup() {
        try {
            return inheritance.wentPastBackup(settings.topic(), committed);
        } catch (GroupAuthorizationException e) {
            // There is no telling, and the advice on a start names the missing right.
            return false;
        }
    }

    private Optional<SinkProgress> predecessorsGaps() {
        try {
            return inheritance.handedOver(settings.topic(), committed).filter(SinkProgress::hasMissed);
        } catch (GroupAuthorizationException e) {
            // Then the sink cannot start from that cursor either.
            return Optional.empty();
        }
    }

    private String objectionAfterTakeover(String named, long used) {
        return ("the sink of another cluster has taken it over, as after a restore. If that cluster replaces this one, stop this one."
                        + " Otherwise name a new topic, or take the topic back, which stops the other sink: deploy with %s=WHERE%s%s where"
                        + " WHERE is now or an epoch. The records that either sink has written from there on come twice%s")
                .formatted(
                        settings.startParameter(),
                        REPEAT,
                        id(used),
                        named.isEmpty() ? "" : ", and the start that was given does not accept that");
    }

    private String objection(boolean repeats, Optional<SinkProgress> gaps, long used) {
        String text = gaps.map(progress ->
                        ("the sink that was backed up %s records without writing them, and this sink would go on behind those."
                                        + " They may be among that cluster's dead letters, or in the backup. ")
                                .formatted(
                                        progress.missedMore()
                                                ? "may have passed"
                                                : "has passed " + progress.missedRecords()))
                .orElse("");
        if (repeats)
            text += (text.isEmpty() ? "" : "Also, ")
                    + "the cluster that was backed up, or another restore of it, wrote records to it after the backup, and this cluster"
                    + " makes those again when it gets the same input. To go on, name a new topic, or accept that they come twice";
        else text += "To go on, accept that the topic lacks them";
        return "%s: deploy with %s=oldest%s%s%s"
                .formatted(
                        text,
                        settings.startParameter(),
                        repeats ? REPEAT : "",
                        gaps.isPresent() ? MISSED : "",
                        id(used));
    }

    /** @param own where to start if the restore has loaded nothing */
    private SinkProgress inherited(OutputCursor own) {
        return inheritance
                .handedOver(settings.topic(), committed)
                .orElseGet(() -> at(inheritance.oldest().orElse(inheritance.ownStart(own))));
    }

    private SinkProgress at(OutputCursor cursor) {
        return SinkProgress.at(cursor, inheritance.restoredFrom());
    }

    private String inheritanceAdvice() {
        if (inheritance.predecessors().isEmpty()) return "";
        try {
            if (inheritance.handedOver(settings.topic(), committed).isPresent())
                return ". Only oldest also writes the backup's records that the first cluster's sink did not";
        } catch (GroupAuthorizationException e) {
            return ". Only oldest also writes the backup's records, for which the account needs the right to group "
                    + e.groupId();
        }
        return ". The brokers have no cursor of the first cluster's sink either, so oldest writes all of the backup's records,"
                + " and 1 none of them";
    }

    /** Call once the brokers have a cursor, and before any record is written. */
    void useUp() {
        if (settings.start().isEmpty()) return;
        long used = streams.startsUsed();
        if (isNamed(used)) streams.change(state -> state.withStartsUsed(used + 1));
    }

    private boolean isNamed(long used) {
        return settings.start().endsWith(id(used));
    }

    private String id(long used) {
        return "@%x.%d".formatted(streams.cluster().map().cluster(), used);
    }
}
