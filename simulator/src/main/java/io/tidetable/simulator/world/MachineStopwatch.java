package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.spi.Stopwatch;
import java.util.Optional;

/** Runs for as long as its machine has power. */
final class MachineStopwatch implements Stopwatch {
    private final World world;
    private Optional<Reading> atZero = Optional.empty();

    MachineStopwatch(World world) {
        this.world = world;
    }

    @Override
    public void set(long epoch, long batchMillis) {
        atZero = Optional.of(new Reading(epoch, batchMillis - world.now() / MILLI));
    }

    @Override
    public Optional<Reading> read() {
        return atZero.map(was -> new Reading(was.epoch(), was.batchMillis() + world.now() / MILLI));
    }

    void cutPower() {
        atZero = Optional.empty();
    }
}
