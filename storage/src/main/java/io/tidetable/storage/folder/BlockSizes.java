package io.tidetable.storage.folder;

import io.tidetable.storage.io.Disk;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The block sizes of the file systems on which the folder has been written, which tell padding from a lost write. The cluster
 * id file's length gives the first size. Each other size is kept as the name of an empty file, such as {@code blocks-65536}.
 */
public final class BlockSizes {
    private static final String PREFIX = "blocks-";
    private static final Pattern FILE = Pattern.compile(PREFIX + "([0-9]{1,10})");

    private final NavigableSet<Long> sizes = new TreeSet<>();

    /** Records this file system's block size, if the folder has been moved to it. */
    public BlockSizes(Disk disk, ClusterIdFile clusterIdFile) throws IOException {
        long current = disk.blockBytes();
        sizes.add(clusterIdFile.cluster() == 0 ? current : clusterIdFile.firstBlockBytes());
        for (String name : clusterIdFile.trustedFiles()) {
            Matcher file = FILE.matcher(name);
            if (file.matches()) sizes.add(Long.parseLong(file.group(1)));
        }
        if (sizes.add(current)) {
            disk.open(PREFIX + current).close();
            disk.syncFolder();
        }
    }

    /** The block size of a file whose groups all start at multiples of {@code alignment}, or the alignment if no size fits. */
    public long ofFileAlignedTo(long alignment) {
        return Objects.requireNonNullElse(sizes.floor(alignment), alignment);
    }
}
