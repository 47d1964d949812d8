package io.tidetable.node.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node's process how many before it have crashed in a row. A kill or a power cut must not count, so that the node
 * recovers from those at once. The file has two bytes: that number, and what is known about the latest process's end. It is only
 * a hint, so a node runs without it if its disk refuses. Any thread.
 */
public final class CrashNote implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CrashNote.class);

    private static final int COUNT_AT = 0;
    private static final int END_AT = 1;

    private static final int NO_SUSPICION = '-';
    private static final int RAN_NATIVE_CODE = 'n';
    private static final int RAN_OUT_OF_MEMORY = 'm';

    private @Nullable RandomAccessFile file;
    private int crashes;

    private CrashNote() {}

    /** @param reported whether the last process has left a {@linkplain CrashReports report} */
    public static CrashNote open(Path path, boolean reported) {
        var note = new CrashNote();
        try {
            note.begin(new RandomAccessFile(path.toFile(), "rw"), reported);
        } catch (IOException e) {
            LOG.warn("cannot note crashes in {}: {}", path, e.toString());
        }
        return note;
    }

    private synchronized void begin(RandomAccessFile opened, boolean reported) throws IOException {
        file = opened;
        int before = Math.max(0, opened.read());
        int end = opened.read();
        boolean certain = reported || end == RAN_OUT_OF_MEMORY;
        int inARow = certain || end == RAN_NATIVE_CODE ? Math.min(before + 1, Byte.MAX_VALUE) : 0;
        // Native code can end a process without a trace. One such end may as well have been a kill.
        crashes = certain ? inARow : Math.max(0, inARow - 1);
        write(COUNT_AT, inARow);
        write(END_AT, NO_SUSPICION);
    }

    public synchronized int crashesInARow() {
        return crashes;
    }

    /** From now on, an end that nobody has asked for may be the job's doing. */
    public void runsNativeCode() {
        write(END_AT, RAN_NATIVE_CODE);
    }

    /** Takes no memory. */
    public void ranOutOfMemory() {
        write(END_AT, RAN_OUT_OF_MEMORY);
    }

    /** The job has run for long enough to show that earlier trouble has passed. */
    public void settled() {
        write(COUNT_AT, 0);
    }

    /** The process ends in good order, or has been asked to. */
    @Override
    public synchronized void close() {
        write(END_AT, NO_SUSPICION);
        try (RandomAccessFile _ = file) {
            file = null;
        } catch (IOException e) {
            LOG.warn("cannot close the note of crashes: {}", e.toString());
        }
    }

    private synchronized void write(int at, int value) {
        if (file == null) return;
        try {
            file.seek(at);
            file.write(value);
        } catch (IOException e) {
            LOG.warn("cannot write the note of crashes: {}", e.toString());
        }
    }
}
