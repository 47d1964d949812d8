package io.tidetable.engine.store;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Timer;

/** A timer as a {@link RowEditor} needs it. A job never gets the field, since a plain write would bypass the {@code TimerQueue}. */
public interface TimerField extends Timer {
    IntegerField field();
}
