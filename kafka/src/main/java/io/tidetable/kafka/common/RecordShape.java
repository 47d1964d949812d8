package io.tidetable.kafka.common;

import io.tidetable.client.EventBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Which names a record's value has. A JSON value has its members, also those that are null. Any other has those of its schema. */
public final class RecordShape {
    private final RecordFormat format;

    private final BitSet declared = new BitSet();
    private final BitSet lacking = new BitSet();
    private final List<String> unread = new ArrayList<>();
    private final List<String> insideUnread = new ArrayList<>();

    /** It has no names at first. */
    public RecordShape(RecordFormat format) {
        this.format = format;
        for (int field = 0; field < format.source().fields().size(); field++) declared.set(field, format.isRead(field));
        clear();
    }

    /** The numbers of the fields that the job reads from the value, and that this value does not name. */
    public BitSet lacking() {
        return lacking;
    }

    /** The names inside the envelope that the job does not read, or reads no longer. One may come several times. */
    public List<String> unread() {
        return unread;
    }

    /** Whether the value names that dropped field, if only inside an object of which the job reads nothing. */
    public boolean hasDropped(String name) {
        return unread.contains(name) || insideUnread.contains(name);
    }

    /** Another one, without any names. */
    public RecordShape blank() {
        return new RecordShape(format);
    }

    public void clear() {
        lacking.or(declared);
        unread.clear();
        insideUnread.clear();
    }

    public void addField(int field) {
        lacking.clear(field);
    }

    /** Adds those that the batch's open event has named. */
    public void addFields(EventBatch event) {
        for (int field = lacking.nextSetBit(0); field >= 0; field = lacking.nextSetBit(field + 1))
            if (event.isNamed(field)) addField(field);
    }

    public void addUnread(String path) {
        addName(path, unread);
    }

    /** Adds a member of an unread object that is among the {@link RecordFormat#parentsOfDropped}. */
    public void addInsideUnread(String path) {
        addName(path, insideUnread);
    }

    private void addName(String path, List<String> names) {
        if (path.startsWith(format.envelope())) format.unreadName(path).ifPresent(names::add);
    }

    /** Whether a cache that has so many names may take that one. Names come from the data, so they have no bound of their own. */
    public static boolean mayRemember(String name, int remembered) {
        return remembered < 1000 && name.length() <= 256;
    }
}
