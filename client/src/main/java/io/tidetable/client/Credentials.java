package io.tidetable.client;

import io.tidetable.wire.text.TextFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** An account and its secret. */
public record Credentials(String account, String secret) {
    /** For a cluster on loopback, which asks for none. */
    public static final Credentials NONE = new Credentials("", "");

    /** Reads a file that holds {@code ACCOUNT:SECRET}. */
    public static Credentials read(Path file) {
        String text;
        try {
            text = TextFile.read(file).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int colon = text.indexOf(':');
        if (colon < 1) throw new IllegalArgumentException(file + " does not hold ACCOUNT:SECRET");
        return new Credentials(text.substring(0, colon), text.substring(colon + 1));
    }

    @Override
    public String toString() {
        return "account '" + account + "'";
    }
}
