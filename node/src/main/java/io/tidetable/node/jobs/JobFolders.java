package io.tidetable.node.jobs;

import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The named jobs' data on one node, in {@code jobs/CLUSTER/NUMBER-NAME} under its data folder.
 *
 * @param root the folder of one cluster's jobs
 */
public record JobFolders(Path root) {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-.+");

    private static final String FOLDER = "jobs";

    /** Whether no named job has ever run on that data folder. */
    public static boolean areNoneIn(Path dataFolder) {
        return Files.notExists(dataFolder.resolve(FOLDER));
    }

    static JobFolders of(Path dataFolder, long cluster) {
        return new JobFolders(dataFolder.resolve(FOLDER).resolve(Long.toHexString(cluster)));
    }

    Path of(NamedJob job) {
        return root.resolve(job.number() + "-" + job.name());
    }

    /** Also those that were removed while this node was down. An old directory lacks a new job, but does not count it as removed. */
    void deleteRemoved(JobDirectory directory) throws IOException {
        if (Files.notExists(root)) return;
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(root)) {
            for (Path folder : folders) {
                Matcher name = NAME.matcher(folder.getFileName().toString());
                if (name.matches() && directory.wasRemoved(Long.parseLong(name.group(1)))) delete(folder);
            }
        }
    }

    private static void delete(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        }
    }
}
