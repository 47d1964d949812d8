package io.tidetable.control.seats;

import java.util.List;

/**
 * What every node remembers, voter or not.
 *
 * @param known the newest configuration known to be committed, which also ties the folder to its cluster
 * @param retired seats whose machines are no longer waited for
 */
public record Ledger(View known, List<Long> retired) {
    public static final Ledger EMPTY = new Ledger(View.NONE, List.of());
}
