package io.tidetable.wire.codec;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The versions of all that nodes and clients send and store. A release that changes any of it adds one. A client names its
 * format when it connects. A stored record and a message between nodes each start with their format's number.
 *
 * <p>Nodes write the cluster's <i>active</i> format, which the control log holds. It is the previous release's until an operator
 * finalizes the upgrade.
 */
public enum Format {
    /** The records that 0.6.0 and all earlier releases stored have no number, and are read in this format. */
    V5(5, "0.6.0"),
    V6(6, "0.7.0"),
    V7(7, "0.8.0"),
    V8(8, "0.9.0"),
    V9(9, "0.10.0"),
    /** Stands for the next release's format in tests and in the simulator. No real node writes it. It stays the last. */
    NEXT(127, "next");

    public static final Format OLDEST = V5;
    public static final Format CURRENT = V9;

    /** The oldest that this release's nodes write: the previous release's, unless the step from it stops the cluster. */
    public static final Format OLDEST_PEER = V8;

    /** The first in which nodes of two releases serve together. */
    public static final Format FIRST_ROLLING = V8;

    /** That of the oldest client that the nodes serve. */
    public static final Format OLDEST_CLIENT = V7;

    private static final @Nullable Format[] BY_NUMBER = new Format[NEXT.number + 1];

    static {
        for (Format format : values()) BY_NUMBER[format.number] = format;
    }

    private final int number;
    private final String release;

    Format(int number, String release) {
        this.number = number;
        this.release = release;
    }

    public int number() {
        return number;
    }

    /** The first release that had it. */
    public String release() {
        return release;
    }

    public boolean isAfter(Format other) {
        return number > other.number;
    }

    public static Optional<Format> numbered(int number) {
        return Optional.ofNullable(number >= 0 && number < BY_NUMBER.length ? BY_NUMBER[number] : null);
    }

    /** @throws MalformedException if it is a later release's */
    public static Format of(int number, Class<?> written) {
        Format format = number >= 0 && number < BY_NUMBER.length ? BY_NUMBER[number] : null;
        if (format != null) return format;
        throw new MalformedException(
                "a later release stored this %s in format %d, and this release reads up to format %d"
                        .formatted(written.getSimpleName(), number, CURRENT.number));
    }
}
