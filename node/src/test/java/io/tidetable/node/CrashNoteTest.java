package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.node.process.CrashNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashNoteTest {
    @TempDir
    Path folder;

    @Test
    void killsNeverCountAndAReportOrALackOfMemoryDoesAtOnce() throws IOException {
        for (int i = 0; i < 3; i++) assertThat(runAndDie(false, _ -> {})).isZero();
        assertThat(runAndDie(true, CrashNote::ranOutOfMemory)).isEqualTo(1);
        assertThat(runAndDie(false, _ -> {})).isEqualTo(2);
        assertThat(runAndDie(false, _ -> {})).isZero();
    }

    @Test
    void anEndUnderNativeCodeCountsFromTheSecondInARow() throws IOException {
        Consumer<CrashNote> running = CrashNote::runsNativeCode;
        assertThat(runAndDie(false, running)).isZero();
        assertThat(runAndDie(false, running)).isZero();
        assertThat(runAndDie(false, running.andThen(CrashNote::settled))).isEqualTo(1);
        assertThat(runAndDie(false, running.andThen(CrashNote::close))).isZero();
        assertThat(runAndDie(false, running)).isZero();
    }

    /** Leaves the file as it was before the note was closed. Returns the crashes that the process was told of. */
    private int runAndDie(boolean reported, Consumer<CrashNote> life) throws IOException {
        Path path = folder.resolve("note");
        CrashNote note = CrashNote.open(path, reported);
        life.accept(note);
        byte[] atDeath = Files.readAllBytes(path);
        note.close();
        Files.write(path, atDeath);
        return note.crashesInARow();
    }
}
