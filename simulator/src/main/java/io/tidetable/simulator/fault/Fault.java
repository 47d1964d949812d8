package io.tidetable.simulator.fault;

import io.tidetable.simulator.world.Server;
import java.util.function.Consumer;

/** One kind of trouble. Each leaves behind the way to end it. */
record Fault(String name, Strike strike) {
    static final Runnable NOTHING_TO_UNDO = () -> {};

    static Runnable toggle(Consumer<Boolean> state) {
        state.accept(true);
        return () -> state.accept(false);
    }

    interface Strike {
        /** @return what ends the fault */
        Runnable at(Server victim, long forNanos);
    }
}
