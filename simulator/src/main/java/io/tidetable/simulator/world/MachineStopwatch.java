package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.port.Stopwatch;
import java.util.OptionalLong;

/** Runs for as long as its machine has power. */
final class MachineStopwatch implements Stopwatch {
    private final World world;
    private OptionalLong offset = OptionalLong.empty();

    MachineStopwatch(World world) {
        this.world = world;
    }

    @Override
    public void set(long batchMillis) {
        offset = OptionalLong.of(batchMillis - world.now() / MILLI);
    }

    @Override
    public OptionalLong batchMillis() {
        return offset.isEmpty() ? offset : OptionalLong.of(offset.getAsLong() + world.now() / MILLI);
    }

    void cutPower() {
        offset = OptionalLong.empty();
    }
}
