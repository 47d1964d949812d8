package io.tidetable.kafka.registry;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.ReplacedValues;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The event that a value fills, with its fields by their paths in the value. The whole value has the empty path. */
final class Event {
    private final RecordFormat format;
    private final Schema paths;
    private final Set<String> parentsOfDropped;
    private final ReplacedValues replaced;
    private final EventBatch batch;
    private final Consumer<String> unread;

    /** Of the schema that is in use. Its reader fills it while it fits the schema to the source. */
    RecordShape shape;

    private boolean foundEnvelope;
    private boolean deleted;

    Event(RecordFormat format, EventBatch batch, Consumer<String> unread) {
        this.format = format;
        this.batch = batch;
        this.unread = unread;
        paths = format.paths();
        parentsOfDropped = format.parentsOfDropped();
        shape = new RecordShape(format);
        replaced = new ReplacedValues(format);
    }

    static String child(String path, String name) {
        return path.isEmpty() ? name : path + "." + name;
    }

    Optional<Target> field(String path) {
        int number = paths.find(path);
        if (number >= 0) shape.addField(number);
        return number < 0
                ? Optional.empty()
                : Optional.of(new Target(batch, number, batch.source().readAs(number)));
    }

    /** Whether the path is a field or the envelope, or leads to one. */
    boolean needs(String path) {
        return path.isEmpty()
                || paths.find(path) >= 0
                || !paths.fieldsUnder(path).isEmpty()
                || leadsToEnvelope(path);
    }

    /** Such a path may be a field's former name as well, as when "user" has become "user.id". */
    boolean holdsFields(String path) {
        return !paths.fieldsUnder(path).isEmpty();
    }

    boolean heldDroppedField(String path) {
        return parentsOfDropped.contains(path);
    }

    /** What to run when a value has something other than null at that unread path. */
    Runnable onUnreadValue(String path) {
        return replaced.paths().contains(path) ? () -> replaced.give(path) : () -> {};
    }

    /** Whether the unread path is a replaced name, or holds one. */
    boolean leadsToReplaced(String path) {
        return replaced.paths().stream().anyMatch(name -> (name + ".").startsWith(path + "."));
    }

    /** What to run when a value lacks that path, which its schema has. */
    Runnable onAbsent(String path) {
        int number = paths.find(path);
        return number < 0 || replaced.paths().isEmpty() ? () -> {} : () -> replaced.lack(number);
    }

    void reportUnread(String path) {
        unread.accept(path);
        shape.addUnread(path);
    }

    /** What to run when a value has a record at that path. */
    Runnable onRecord(String path) {
        return format.envelope().equals(path + ".") ? () -> foundEnvelope = true : () -> {};
    }

    /** What to run when a value has null at that path. */
    Runnable onNull(String path) {
        return leadsToEnvelope(path) ? () -> deleted = true : () -> {};
    }

    private boolean leadsToEnvelope(String path) {
        return format.envelope().startsWith(path + ".");
    }

    void begin() {
        foundEnvelope = format.envelope().isEmpty();
        deleted = false;
        replaced.clear();
    }

    void end() {
        shape.setLost(replaced.lost(batch));
    }

    boolean isDeleted() {
        if (!foundEnvelope && !deleted)
            throw RefusedException.invalid(
                    "the value lacks the record that " + format.parameter(RecordFormat.ENVELOPE) + " names");
        return deleted;
    }

    static RefusedException notARecord(String path, String type) {
        return RefusedException.invalid(
                (path.isEmpty() ? "the value" : "'" + path + "'") + " is of type " + type + ", and so has no fields");
    }
}
