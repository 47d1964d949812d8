package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.text.ListText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** How a field may change in a deploy, so that values which were packed under its earlier declaration keep their meaning. */
public final class FieldChanges {
    private FieldChanges() {}

    /**
     * The field that holds the values of both: with the larger size and the longer list of choices. Its rules for events
     * are the newer one's.
     *
     * @param owner names the fields' table, source or stage in a refusal
     * @throws IllegalArgumentException if an old value would be misread
     */
    public static Catalog.Field widened(String owner, Catalog.Field old, Catalog.Field now) {
        Optional<String> conflict = conflict(old, now);
        if (conflict.isPresent())
            throw new IllegalArgumentException("field '" + old.name() + "' of " + owner + " " + conflict.get());
        List<String> choices = now.choices().size() > old.choices().size() ? now.choices() : old.choices();
        int items = Math.max(old.mostItems(), now.mostItems());
        int itemBytes = Math.max(old.mostItemBytes(), now.mostItemBytes());
        int listBytes = now.holdsList() ? (int) Math.min(ListText.mostBytes(items, itemBytes), Integer.MAX_VALUE) : 0;
        return new Catalog.Field(
                now.name(),
                now.type(),
                Math.max(Math.max(old.size(), now.size()), listBytes),
                choices,
                now.least(),
                now.required(),
                items,
                itemBytes);
    }

    /** The same for records, whose fields are known by their positions. Either list may have more at its end. */
    public static List<Catalog.Field> widened(String owner, List<Catalog.Field> old, List<Catalog.Field> now) {
        List<Catalog.Field> fields = new ArrayList<>(old.size() > now.size() ? old : now);
        for (int i = 0; i < Math.min(old.size(), now.size()); i++)
            fields.set(i, widened(owner, old.get(i), now.get(i)));
        return List.copyOf(fields);
    }

    /** Why a value of the old field cannot be read as one of the new, in words that follow the field's name. */
    public static Optional<String> conflict(Catalog.Field old, Catalog.Field now) {
        if (!old.name().equals(now.name()))
            return Optional.of("cannot give its place to '" + now.name() + "': add new fields at the end");
        if (old.type() != now.type()) return Optional.of("cannot change from " + old.type() + " to " + now.type());
        if (old.holdsList() != now.holdsList()) return Optional.of("cannot change between a string and a list");
        if (now.type() == FieldType.FLOATS && old.size() != now.size())
            return Optional.of("cannot change from " + old.size() + " to " + now.size() + " floats");
        int shared = Math.min(old.choices().size(), now.choices().size());
        if (!old.choices().subList(0, shared).equals(now.choices().subList(0, shared)))
            return Optional.of("may only gain choices after " + old.choices() + ", not change to " + now.choices());
        return Optional.empty();
    }
}
