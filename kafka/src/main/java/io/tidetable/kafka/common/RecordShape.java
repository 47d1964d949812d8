package io.tidetable.kafka.common;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.wire.names.FormerName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Which names a record's value has. A JSON value has its members, also those that are null. Any other has those of its schema, and of the branches that it takes in that schema's unions. */
public final class RecordShape {
    private final RecordFormat format;
    private final Schema schema;

    private final BitSet declared = new BitSet();
    private final BitSet lacking = new BitSet();
    private final List<String> unread = new ArrayList<>();
    private Optional<FormerName> lost = Optional.empty();

    /** It has no names at first. */
    public RecordShape(RecordFormat format) {
        this.format = format;
        schema = format.schema();
        for (int field = 0; field < schema.fields().size(); field++)
            declared.set(field, format.isRead(schema.fields().get(field).name()));
        clear();
    }

    /** The numbers of the fields that the job reads from the value, and that this value names by none of their names. */
    public BitSet lacking() {
        return lacking;
    }

    /** The names inside the envelope that the job does not read. One may come several times. The members of an unread object come too, if it is among the {@link RecordFormat#parentsOfDropped}. */
    public List<String> unread() {
        return unread;
    }

    /** What {@link ReplacedValues} has found in the last record of this shape. */
    public Optional<FormerName> lost() {
        return lost;
    }

    public void setLost(Optional<FormerName> pair) {
        lost = pair;
    }

    /** Another one, without any names. */
    public RecordShape blank() {
        return new RecordShape(format);
    }

    public void clear() {
        lacking.or(declared);
        unread.clear();
    }

    public void addField(int field) {
        lacking.clear(schema.successorOf(field));
    }

    /** Adds those that the batch's open event has named. */
    public void addFields(EventBatch event) {
        for (int field = lacking.nextSetBit(0); field >= 0; field = lacking.nextSetBit(field + 1))
            if (event.isNamed(field) || schema.underAnyName(field, event::isNamed)) addField(field);
    }

    public void addAll(RecordShape part) {
        lacking.and(part.lacking);
        unread.addAll(part.unread);
    }

    public void addUnread(String path) {
        if (path.startsWith(format.envelope())) format.unreadName(path).ifPresent(unread::add);
    }
}
