package io.tidetable.node.trace;

import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.meter.EpochStep;
import java.nio.file.Path;

/** Records when this node passes each step of each epoch. It is off unless the JVM is given a folder for it. */
public interface EpochTrace extends AutoCloseable {
    String FOLDER_PROPERTY = "tidetable.trace";

    EpochTrace NONE = new EpochTrace() {};

    /** @throws IllegalArgumentException if a trace is asked for, and cannot be written */
    static EpochTrace ofThisProcess(String node) {
        String folder = System.getProperty(FOLDER_PROPERTY);
        if (folder == null) return NONE;
        return new TraceFile(Path.of(
                folder, "%s.%d.trace".formatted(node, ProcessHandle.current().pid())));
    }

    /** On the protocol thread. */
    default void passed(EpochStep step, long epoch, long amount) {}

    /** The task, with its processor time counted under that urgency. */
    default Runnable counted(Workers.Urgency urgency, Runnable task) {
        return task;
    }

    @Override
    default void close() {}
}
