package io.tidetable.tools.input;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An input, as it was read, has a bad line or does not continue its stream. Nothing of it has been applied. */
public final class UnfitInputException extends IOException {
    private static final long serialVersionUID = 1;

    public UnfitInputException(String message, @Nullable Exception cause) {
        super(message, cause);
    }
}
