package io.tidetable.kafka.sink;

import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.jobs.Lapse;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The cause of a sink's stored dead letter. No sink makes such letters any longer. The letter holds only the record's fields, so the cause says the rest. The causes of 0.7.0
 * lack both parentheses.
 *
 * <pre>
 * topic NAME (id ID) refused a record of epoch EPOCH (place PLACE at BATCH_TIMEms): WHY
 * </pre>
 */
record LetterCause(String text) {
    private static final Pattern EPOCH = Pattern.compile("refused a record of epoch ([0-9]{1,18})");
    private static final Pattern ORIGIN =
            Pattern.compile(" of epoch [0-9]+ \\(place " + RecordPlace.FORM + " at (?<time>[0-9]{1,18})ms\\): ");

    /** The record's place, if the topic of that name and id has refused it. */
    Optional<RecordPlace> placeFor(String topic, String topicId) {
        Matcher origin = ORIGIN.matcher(text);
        return text.startsWith("topic %s (id %s) refused ".formatted(topic, topicId)) && origin.find()
                ? Optional.of(RecordPlace.parse(origin))
                : Optional.empty();
    }

    /**
     * Whether that topic surely lacks the record. Another topic may have had it from the output. And a letter that came with a backup
     * may have been resent since, by the cluster that made it.
     */
    boolean provesLack(String topic, String topicId, long cluster) {
        return placeFor(topic, topicId)
                .filter(place -> place.cluster() == cluster)
                .isPresent();
    }

    /**
     * The letter's record, with the fields that its job gave. Its epoch may be in the numbering of a cluster that was backed up, so
     * it must not be compared with the epochs of later lapses. The backup's own lapses go by batch time.
     *
     * @param letterMillis when the letter was made. It stands in for the batch time if the cause names none.
     */
    OutputRecord record(Schema output, byte[] packed, long letterMillis) {
        Matcher epoch = EPOCH.matcher(text), origin = ORIGIN.matcher(text);
        long timeMillis = origin.find() ? Long.parseLong(origin.group("time")) : letterMillis;
        Schema.Dropped dropped = output.dropped();
        List<Lapse> begun = dropped.lapses().stream()
                .filter(lapse -> lapse.afterMillis() <= timeMillis)
                .toList();
        Schema then = output.with(new Schema.Dropped(dropped.names(), dropped.renames(), begun));
        return new OutputRecord(epoch.find() ? Long.parseLong(epoch.group(1)) : 0, timeMillis, new Row(then, packed));
    }
}
