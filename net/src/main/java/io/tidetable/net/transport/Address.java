package io.tidetable.net.transport;

import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's base address. Its other ports follow the base port. */
public record Address(String host, int port) {
    /** The ports of one node: clients and peers, HTTP, Redis, the control log, and six in reserve. */
    public static final int PORTS = 10;

    private static final Pattern FORM = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

    public Address {
        if (port < 1 || port > 65536 - PORTS)
            throw new IllegalArgumentException("a base port is from 1 to " + (65536 - PORTS) + ", not " + port);
    }

    /** @throws IllegalArgumentException if the text is not {@code host:port} */
    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        if (!parts.matches()) throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
        return new Address(
                Objects.requireNonNullElse(parts.group(1), parts.group(2)), Integer.parseInt(parts.group(3)));
    }

    /** The base address that many ports higher on the same host. */
    public Address plus(int ports) {
        return new Address(host, port + ports);
    }

    public Address http() {
        return new Address(host, port + 1);
    }

    public Address resp() {
        return new Address(host, port + 2);
    }

    /** May block on the name service. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
