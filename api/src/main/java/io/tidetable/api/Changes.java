package io.tidetable.api;

/**
 * A table's changes, in the epoch that makes them, and in order for each key. A write is a change if it makes the row,
 * removes it, or alters a field that was named to {@link #before} or {@link #after}. An import
 * counts as an update. A restore, and an import with {@code --no-changes}, make no changes.
 */
public interface Changes extends Flow {
    enum Cause {
        /** A fold, which may be a timer's. */
        FOLD,
        /** A point update, or an import. */
        UPDATE,
        /** In a large table it may be reported a few hundred epochs after the row vanished, but always before the key's next change. */
        EXPIRY
    }

    /** The row's key. */
    StringField key();

    ChoiceField<Cause> cause();

    /** Whether there was a row before the change. If not, its fields then read as their defaults. */
    BooleanField existed();

    /** Whether there is a row after it. */
    BooleanField exists();

    /** The field of a change that holds what this field of the table held before it. Ask for it while declaring the job. */
    <F extends Field> F before(F field);

    <F extends Field> F after(F field);
}
