package io.tidetable.node.process;

import io.tidetable.storage.io.Durably;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** The JVM's reports of crashes. They quote memory, and so may hold rows. Whoever starts the JVM tells it where to write them. */
public record CrashReports(Path folder) {
    /** {@code bin/tidetable} has this path too. */
    public static CrashReports in(Path dataFolder) {
        return new CrashReports(dataFolder.resolve("crashes"));
    }

    public String jvmOption() {
        return optionFor("hs_err_pid%p.log");
    }

    /** For a process that only tries a job, and whose crash is not the node's. */
    public String jvmOptionOfTrial() {
        return optionFor("trial.log");
    }

    /** Whether a process has crashed since the last call. Its report takes the place of the one before. */
    public boolean collect() throws IOException {
        List<Path> fresh = list("hs_err_pid*.log");
        for (Path report : fresh) Files.move(report, folder.resolve("last.log"), StandardCopyOption.REPLACE_EXISTING);
        return !fresh.isEmpty();
    }

    public void erase() throws IOException {
        List<Path> reports = list("*.log");
        for (Path report : reports) Files.deleteIfExists(report);
        if (!reports.isEmpty()) Durably.sync(folder);
    }

    private String optionFor(String file) {
        return "-XX:ErrorFile=" + folder.toAbsolutePath().toString().replace("%", "%%") + "/" + file;
    }

    private List<Path> list(String glob) throws IOException {
        List<Path> found = new ArrayList<>();
        if (!Files.isDirectory(folder)) return found;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            files.forEach(found::add);
        }
        return found;
    }
}
