package io.tidetable.wire.codec;

import java.util.Arrays;
import java.util.Optional;

/**
 * The versions of the {@link Codec}'s binary form. A release in which any record grows adds one. A client names its
 * format when it connects, and a stored record starts with its format (see {@link StoredCodec}).
 */
public enum Format {
    /** Release 0.6.0. The records that it and all earlier releases stored have no number, and are read in this format. */
    V5(5),
    /** Release 0.7.0. */
    V6(6),
    /** Release 0.8.0. */
    V7(7),
    /** Release 0.9.0. */
    V8(8);

    public static final Format OLDEST = V5;
    public static final Format CURRENT = V8;

    /** That of the oldest client that the nodes serve. */
    public static final Format OLDEST_CLIENT = V7;

    private final int number;

    Format(int number) {
        this.number = number;
    }

    public int number() {
        return number;
    }

    public static Optional<Format> numbered(int number) {
        return Arrays.stream(values()).filter(format -> format.number == number).findFirst();
    }
}
