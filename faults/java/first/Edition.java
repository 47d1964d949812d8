package probe;

import io.tidetable.api.Row;
import io.tidetable.api.Table;

/** The first jar lacks the field that the second adds, so deploying it after the second is a rollback. */
final class Edition {
    Edition(Table accounts) {}

    void post(Row account) {}
}
