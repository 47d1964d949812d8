package io.tidetable.kafka.sink;

import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.jobs.Lapse;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The cause of a sink's dead letter. The letter holds only the record's fields, so the cause says the rest. The causes of 0.7.0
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

    /** For the page's only record. */
    static LetterCause of(String topic, String topicId, OutputPage alone, String why) {
        OutputRecord record = alone.records().getFirst();
        return new LetterCause("topic %s (id %s) refused a record of epoch %s (place %s at %sms): %s"
                .formatted(topic, topicId, record.epoch(), RecordPlace.of(alone).getFirst(), record.timeMillis(), why));
    }

    Optional<RecordPlace> place() {
        Matcher origin = ORIGIN.matcher(text);
        return origin.find() ? Optional.of(RecordPlace.parse(origin)) : Optional.empty();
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
