package io.tidetable.api;

import java.util.random.RandomGenerator;

/** A stage's output, and its only safe view of the world: all of this is the same when an epoch is replayed. */
public interface Context extends Emitter {
    long epoch();

    /** The epoch's batch time, in milliseconds since 1970. */
    long timeMillis();

    /** Seeded from the epoch, the key and the record's place in the input. */
    RandomGenerator random();
}
