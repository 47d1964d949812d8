package io.tidetable.consensus.voters;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What every node remembers, voter or not.
 *
 * @param known the newest configuration known to be committed, which also ties the folder to its cluster
 * @param retired the names of the machines that are no longer waited for
 */
public record Ledger(View known, List<String> retired) {
    public static final Ledger EMPTY = new Ledger(View.NONE, List.of());

    public Ledger withRetired(Collection<String> more) {
        return new Ledger(
                known,
                Stream.concat(retired.stream(), more.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }
}
