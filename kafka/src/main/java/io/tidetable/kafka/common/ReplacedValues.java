package io.tidetable.kafka.common;

import io.tidetable.client.EventBatch;
import io.tidetable.wire.names.FormerName;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds a record that has a value under a replaced name and none in its successor. Its names do not show that, because a producer whose
 * schema has both fields names both in each record. One thread.
 */
public final class ReplacedValues {
    private final String envelope;
    private final List<FormerName> pairs;
    private final Set<String> paths;

    // Of the present record.
    private final Set<String> given = new HashSet<>();

    public ReplacedValues(RecordFormat format) {
        envelope = format.envelope();
        pairs = format.names().former().stream()
                .filter(pair -> pair.fate() == FormerName.Fate.REPLACED && format.isRead(pair.successor()))
                .toList();
        paths = pairs.stream().map(pair -> envelope + pair.name()).collect(Collectors.toSet());
    }

    /** Where the replaced names lie in a value. */
    public Set<String> paths() {
        return paths;
    }

    /** The record has something other than null at one of the {@link #paths}. */
    public void give(String path) {
        given.add(path);
    }

    public void clear() {
        given.clear();
    }

    /** Ask once the record has been read into the batch's open event, and before any schema's defaults are filled in. */
    public Optional<FormerName> lost(EventBatch event) {
        if (given.isEmpty()) return Optional.empty();
        return pairs.stream()
                .filter(pair -> given.contains(envelope + pair.name())
                        && !event.source().underAnyName(event.source().field(pair.successor()), event::hasValue))
                .findFirst();
    }
}
