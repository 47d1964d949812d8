package io.tidetable.control;

import io.tidetable.core.port.ControlLog;
import java.io.IOException;
import java.util.function.Supplier;

/** The control log on embedded Apache Ratis. */
public abstract class RatisControlLog implements ControlLog, AutoCloseable {
    /**
     * Opens the node's ports and returns; the group forms in the background.
     *
     * @throws IOException if a port or the folder cannot be opened
     */
    public static RatisControlLog start(ControlConfig config, Supplier<ControlLog.Machine> machines)
            throws IOException {
        throw new IOException("the control log cannot run yet");
    }

    @Override
    public abstract void close();
}
