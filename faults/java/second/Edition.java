package probe;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.api.Table;

/** The second jar counts the entries that it posted, in a field of its own that moves all the others. */
final class Edition {
    private final IntegerField bySecond;

    Edition(Table accounts) {
        bySecond = accounts.integer("by_second");
    }

    void post(Row account) {
        account.add(bySecond, 1);
    }
}
