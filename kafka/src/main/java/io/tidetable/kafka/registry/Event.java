package io.tidetable.kafka.registry;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.ReplacedValues;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The event that a value fills, with its fields by their paths in the value. The whole value has the empty path. */
final class Event {
    private record Absent(int field, Runnable setDefault) {}

    private final RecordFormat format;
    private final Schema paths;
    private final Set<String> parentsOfDropped;
    private final ReplacedValues replaced;
    private final EventBatch batch;
    private final Consumer<String> unread;

    /** Of the schema that is in use, and after {@link #end} of the value. A reader fills it while it fits its schema to the source. */
    RecordShape shape;

    // Of the present value.
    private final List<RecordShape> branches = new ArrayList<>();
    private final Deque<Absent> absents = new ArrayDeque<>();
    private final BitSet alwaysWritten = new BitSet();
    private final RecordShape withBranches;
    private boolean foundEnvelope;
    private boolean deleted;

    Event(RecordFormat format, EventBatch batch, Consumer<String> unread) {
        this.format = format;
        this.batch = batch;
        this.unread = unread;
        paths = format.paths();
        parentsOfDropped = format.parentsOfDropped();
        shape = new RecordShape(format);
        withBranches = new RecordShape(format);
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

    /** What to run when a value lacks that path. A field gets its schema's default last, and only if none of its names has a value. */
    Runnable onAbsent(String path, Runnable setDefault) {
        int number = paths.find(path);
        if (number < 0 || holdsFields(path)) return setDefault;
        if (replaced.paths().isEmpty() && !hasOtherNames(number)) return setDefault;
        var absent = new Absent(number, setDefault);
        boolean isFormer = batch.source().successorOf(number) != number;
        return isFormer ? () -> absents.addLast(absent) : () -> absents.addFirst(absent);
    }

    /** What to run, if anything, when a value has that path because its schema has no way to leave it out. */
    Optional<Runnable> onAlwaysWritten(String path) {
        int number = paths.find(path);
        return number >= 0 && hasOtherNames(number) ? Optional.of(() -> alwaysWritten.set(number)) : Optional.empty();
    }

    private boolean hasOtherNames(int number) {
        return batch.source().underAnyName(batch.source().successorOf(number), name -> name != number);
    }

    /** What to run when a value takes the branch of a union that has those names. */
    Runnable onBranch(RecordShape names) {
        return () -> branches.add(names);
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
        branches.clear();
        absents.clear();
        alwaysWritten.clear();
    }

    void end() {
        if (!branches.isEmpty()) {
            withBranches.clear();
            withBranches.addAll(shape);
            branches.forEach(withBranches::addAll);
            shape = withBranches;
        }
        shape.setLost(replaced.lost(batch));
        if (!alwaysWritten.isEmpty()) alwaysWritten.stream().forEach(batch::yieldToOtherNames);
        for (Absent absent : absents)
            if (!batch.source().underAnyName(batch.source().successorOf(absent.field), batch::hasValue))
                absent.setDefault.run();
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
