package io.tidetable.tools.ingest;

import java.io.IOException;

/** The file, its stream or the job has changed since a run of {@code ingest} looked at them, so the run must look again. */
public final class Overtaken extends IOException {
    private static final long serialVersionUID = 1;

    Overtaken() {
        this("the file was rewritten, or another run took its stream, while it was being read");
    }

    Overtaken(String what) {
        super(what);
    }
}
