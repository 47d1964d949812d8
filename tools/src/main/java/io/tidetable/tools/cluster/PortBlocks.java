package io.tidetable.tools.cluster;

import io.tidetable.net.transport.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;

/** Blocks of loopback ports, ten a node. */
public final class PortBlocks {
    static final String HOST = "127.0.0.1";
    private static final int USUAL_BASE = 7400;
    /** Below the ports that systems hand to outgoing connections, one of which could take a stopped node's. */
    private static final int RANDOM_FROM = 20_000;

    /** A stopped node's ports look free. So each process keeps to one range, and goes round it before it uses a block again. */
    private static final int RANGES = 16;

    private static final int RANGE_PORTS = 750;
    private static final int TRIES = 100;

    /** Processes that start clusters side by side, as tests do, can each be given a number of their own. */
    private static final int RANGE = Optional.ofNullable(System.getenv("TIDETABLE_PORT_RANGE"))
            .map(number -> Math.floorMod(Integer.parseInt(number), RANGES))
            .orElseGet(() -> ThreadLocalRandom.current().nextInt(RANGES));

    private static int nextOffset = ThreadLocalRandom.current().nextInt(RANGE_PORTS / Address.PORTS) * Address.PORTS;

    private PortBlocks() {}

    /** A base port with that many nodes' ports free after it. */
    public static synchronized int findFree(int nodes) throws IOException {
        int ports = nodes * Address.PORTS;
        for (int i = 0; i < TRIES; i++) {
            if (nextOffset + ports > RANGE_PORTS) nextOffset = 0;
            int base = RANDOM_FROM + RANGE * RANGE_PORTS + nextOffset;
            // A cluster may grow by a node.
            nextOffset += ports + Address.PORTS;
            if (firstBusy(base, nodes).isEmpty()) return base;
        }
        throw new IOException("found no " + ports + " free ports in a row");
    }

    /** The usual base port, if the ports after it are free. */
    public static OptionalInt usual(int nodes) throws IOException {
        return firstBusy(USUAL_BASE, nodes).isEmpty() ? OptionalInt.of(USUAL_BASE) : OptionalInt.empty();
    }

    public static Address address(int base, int node) {
        return new Address(HOST, base + node * Address.PORTS);
    }

    static OptionalInt firstBusy(int base, int nodes) throws IOException {
        for (int port = base; port < Math.min(base + nodes * Address.PORTS, 1 << 16); port++) {
            try (ServerSocket probe = new ServerSocket()) {
                probe.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            } catch (BindException e) {
                return OptionalInt.of(port);
            }
        }
        return OptionalInt.empty();
    }
}
