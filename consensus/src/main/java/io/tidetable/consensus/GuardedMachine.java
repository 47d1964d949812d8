package io.tidetable.consensus;

import io.tidetable.core.spi.cluster.ControlLog;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reports a machine that throws. Every voter would meet the same record, so leaving and rejoining cannot help. */
record GuardedMachine(ControlLog.Machine machine, Consumer<Throwable> onFailure) implements ControlLog.Machine {
    @Override
    public void apply(byte[] record) {
        guard(() -> {
            machine.apply(record);
            return record;
        });
    }

    @Override
    public byte[] snapshot() {
        return guard(machine::snapshot);
    }

    @Override
    public void restore(byte[] snapshot) {
        guard(() -> {
            machine.restore(snapshot);
            return snapshot;
        });
    }

    @Override
    public ControlLog.Machine copy() {
        return guard(machine::copy);
    }

    @Override
    public Set<String> retired() {
        return machine.retired();
    }

    private <T> T guard(Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            onFailure.accept(new IllegalStateException("the control log's state cannot be used: " + e, e));
            throw e;
        }
    }
}
