package io.tidetable.bench;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * This process's place among the load processes of one run.
 *
 * @param collector where share 0 listens for the others' records; unused if it is the only one
 */
public record Share(int index, @Nullable InetSocketAddress collector) {
    public static final Share ONLY = new Share(0, null);
}
