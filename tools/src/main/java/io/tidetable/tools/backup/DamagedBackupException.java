package io.tidetable.tools.backup;

import java.io.IOException;
import java.io.Serial;

/** The store has answered, and a file of the backup is missing or wrong. After any other failure the backup may still be whole. */
public final class DamagedBackupException extends IOException {
    @Serial
    private static final long serialVersionUID = 1;

    DamagedBackupException(String message) {
        super(message);
    }
}
