package io.tidetable.wire.upgrade;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.TimerDates;

/**
 * Earlier releases let some rows expire too soon. Up to 0.7.0, a call that changed nothing did not always renew its row. Up to
 * 0.6.0, an event timer kept no row. Their job versions replay by those rules, so an upgrade ends the rules with a new version.
 */
public final class EarlierExpiry {
    private EarlierExpiry() {}

    public static boolean holdsIn(Catalog catalog) {
        return catalog.rowsMayExpire() && !catalog.declarations().everyCallWrites();
    }

    /** @param next the catalog of a version that has not taken effect yet */
    public static Catalog ended(Catalog next) {
        return TimerDates.withEventTimers(next).declaring(draft -> draft.everyCallWrites = true);
    }
}
