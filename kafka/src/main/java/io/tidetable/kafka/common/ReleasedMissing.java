package io.tidetable.kafka.common;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.names.FormerName;
import java.util.List;
import java.util.Set;

/**
 * In release 0.8.0, the parameter {@code missing} also denied the renames that the release inferred: by an entry {@code ADDED/DROPPED},
 * or by the added name without the dropped one. That still holds for those pairs, and for no declared one.
 *
 * @param fields the names of all that the source has ever had, in order
 * @param firstWidth as in {@link Catalog#firstWidth}
 */
record ReleasedMissing(Set<String> entries, List<String> fields, int firstWidth) {
    List<FormerName> withoutDenied(List<FormerName> pairs) {
        return pairs.stream()
                .filter(pair -> pair.fate() != FormerName.Fate.INFERRED || !denies(pair, pairs))
                .toList();
    }

    private boolean denies(FormerName pair, List<FormerName> pairs) {
        if (entries.contains(pair.successor() + "/" + pair.name())) return true;
        return entries.contains(pair.successor()) && !entries.contains(pair.name()) && !wasRenamedTwice(pair, pairs);
    }

    /** At a second rename, the release advised a value that had only the last two names. It did not mean to deny the first. */
    private boolean wasRenamedTwice(FormerName first, List<FormerName> pairs) {
        int least = Math.max(firstWidth, fields.indexOf(first.name()) + 1);
        return pairs.stream()
                .anyMatch(second -> second.successor().equals(first.successor())
                        && entries.contains(second.name())
                        && !entries.contains(second.successor() + "/" + second.name())
                        && fields.indexOf(second.name()) >= least);
    }
}
