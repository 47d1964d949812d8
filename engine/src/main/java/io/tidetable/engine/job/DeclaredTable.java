package io.tidetable.engine.job;

import io.tidetable.api.Table;
import java.time.Duration;

/** A table as the job declared it. */
final class DeclaredTable extends DeclaredSchema implements Table {
    long expiryMillis;

    DeclaredTable(Definition job, String name) {
        super(job, "table", name);
    }

    @Override
    public Table expireAfter(Duration lifetime) {
        Definition.require(lifetime.toMillis() > 0, this + " needs a lifetime of a millisecond or more");
        expiryMillis = lifetime.toMillis();
        return this;
    }
}
