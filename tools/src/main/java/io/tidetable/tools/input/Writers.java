package io.tidetable.tools.input;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Tells whether a regular file is still being written. Linux lists the open files of the processes that this user may inspect. Any other
 * writer shows only by changing the file.
 *
 * @param opened what the file was like before it was read
 */
public record Writers(Path file, BasicFileAttributes opened) implements Extent.LastLine {
    /** A file that has not changed for this long, and that nobody is seen to hold open, is finished. */
    private static final Duration QUIET = Duration.ofSeconds(2);

    private static final Path STANDARD_INPUT = Path.of("/dev/stdin");
    private static final Path PROCESSES = Path.of("/proc");
    private static final Set<String> SHARED_DISKS =
            Set.of("nfs", "nfs4", "cifs", "smb3", "ceph", "lustre", "gpfs", "fuse.glusterfs", "fuse.sshfs");
    private static final int ROOT = 0;
    private static final String FLAGS = "flags:";
    private static final int ACCESS_MODE = 3;
    private static final int READ_ONLY = 0;

    /** Call it before the file is read. Empty if the input is no regular file. */
    public static Optional<Writers> of(String input) throws IOException {
        Path file = input.equals(Input.STANDARD) ? STANDARD_INPUT : Path.of(input);
        return Files.isRegularFile(file)
                ? Optional.of(new Writers(file, Files.readAttributes(file, BasicFileAttributes.class)))
                : Optional.empty();
    }

    /** The change is looked for last, since a writer may finish and close meanwhile. */
    @Override
    public boolean mayGrow() throws IOException {
        if (isOpenForWriting()) return true;
        awaitQuiet();
        try {
            var now = Files.readAttributes(file, BasicFileAttributes.class);
            return now.size() != opened.size() || !now.lastModifiedTime().equals(opened.lastModifiedTime());
        } catch (NoSuchFileException _) {
            return true;
        }
    }

    /** Whether another user or machine may hold the file open, which {@link #mayGrow} cannot see. */
    public boolean mayBeHidden() throws IOException {
        if (!Files.isDirectory(PROCESSES)) return false;
        return areHiddenFrom(ownerOf(PROCESSES.resolve("self"))) || isOnSharedDisk();
    }

    boolean areHiddenFrom(int user) throws IOException {
        return user != ROOT
                && (ownerOf(file) != user
                        || Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_WRITE));
    }

    private static int ownerOf(Path path) throws IOException {
        return (int) Files.getAttribute(path, "unix:uid");
    }

    private boolean isOnSharedDisk() {
        try {
            return SHARED_DISKS.contains(Files.getFileStore(file).type());
        } catch (IOException unlistedMount) {
            return false;
        }
    }

    private void awaitQuiet() throws InterruptedIOException {
        long ageMillis = System.currentTimeMillis() - opened.lastModifiedTime().toMillis();
        try {
            Thread.sleep(Math.clamp(QUIET.toMillis() - ageMillis, 0, QUIET.toMillis()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while watching " + file);
        }
    }

    private boolean isOpenForWriting() throws IOException {
        if (!Files.isDirectory(PROCESSES)) return false;
        try (DirectoryStream<Path> processes = Files.newDirectoryStream(PROCESSES, "[0-9]*")) {
            for (Path process : processes) if (isWrittenBy(process)) return true;
        }
        return false;
    }

    private boolean isWrittenBy(Path process) {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(process.resolve("fd"))) {
            for (Path descriptor : descriptors)
                if (writesFile(descriptor, process.resolve("fdinfo").resolve(descriptor.getFileName()))) return true;
            return false;
        } catch (IOException | DirectoryIteratorException endedOrAnotherUsers) {
            return false;
        }
    }

    private boolean writesFile(Path descriptor, Path info) {
        try {
            Object key =
                    Files.readAttributes(descriptor, BasicFileAttributes.class).fileKey();
            return Objects.equals(key, opened.fileKey())
                    && Files.readAllLines(info).stream()
                            .filter(line -> line.startsWith(FLAGS))
                            .mapToLong(line -> Long.parseLong(
                                    line.substring(FLAGS.length()).strip(), 8))
                            .anyMatch(flags -> (flags & ACCESS_MODE) != READ_ONLY);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }
}
