package io.tidetable.simulator;

import io.tidetable.simulator.world.Setup;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;

/** A script after which the cluster must settle, and is judged on its whole history, as a seed is. */
abstract class SettlingScript extends Script {
    SettlingScript() {}

    SettlingScript(Mode mode, Setup setup) {
        super(mode, setup);
    }

    @AfterEach
    void settles() {
        trial.settle(Set.of());
        trial.judge();
    }
}
