package io.tidetable.storage.folder;

import io.tidetable.storage.io.Buffers;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.FrameReader;
import io.tidetable.storage.io.Tasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files in which nothing can be read as this folder's. They may be intact, and the only copy, as when just the cluster id file is
 * missing. So they are renamed to {@code aside-N-NAME}, and deleted only when the protocol says so.
 */
public final class SetAside {
    private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
    private static final Pattern NAME = Pattern.compile("aside-([0-9]{1,18})-(.+)");

    private final Disk disk;
    private final Set<String> names = new TreeSet<>();
    private final AtomicInteger deletions = new AtomicInteger();
    private long lastNumber;

    public SetAside(Disk disk) throws IOException {
        this.disk = disk;
        for (String name : disk.list()) {
            Matcher parts = NAME.matcher(name);
            if (!parts.matches()) continue;
            names.add(name);
            lastNumber = Math.max(lastNumber, Long.parseLong(parts.group(1)));
        }
    }

    public synchronized int count() {
        return names.size();
    }

    public void add(String name) throws IOException {
        String aside = nextName(name);
        disk.rename(name, aside);
        LOG.warn("{} is set aside as {}, until all partitions have three whole copies", name, aside);
        synchronized (this) {
            names.add(aside);
        }
    }

    private synchronized String nextName(String name) {
        return "aside-" + ++lastNumber + "-" + name;
    }

    /** At opening: gives their names back to the files that can be read again, since their cluster id file has been put back. */
    public void takeBack(ClusterIdFile clusterIdFile, Buffers buffers) throws IOException {
        if (clusterIdFile.cluster() == 0) return;
        for (String aside : List.copyOf(names)) {
            String name = NAME.matcher(aside).replaceFirst("$2");
            List<Frame> first = new ArrayList<>();
            try (Disk.File file = disk.open(aside);
                    var reader = new FrameReader(buffers, file, clusterIdFile.marker(name))) {
                for (long at = 0; first.isEmpty() && at < file.size(); )
                    at = reader.scan(at, at + 1, file.size(), first::add);
            }
            if (first.isEmpty()) continue;
            if (disk.list().contains(name)) add(name);
            disk.syncFolder();
            disk.rename(aside, name);
            disk.syncFolder();
            names.remove(aside);
            LOG.info("{} can be read again, and is taken back", name);
        }
    }

    /** Whether files that it has forgotten are still on the disk. */
    public boolean deleting() {
        return deletions.get() > 0;
    }

    /** Forgets the files, and returns the work of deleting them. */
    public synchronized Tasks.Io deletion() {
        List<String> doomed = List.copyOf(names);
        names.clear();
        deletions.incrementAndGet();
        return () -> {
            for (String name : doomed) disk.delete(name);
            deletions.decrementAndGet();
            LOG.info(
                    "deleted the {} files that were set aside, since all partitions have three whole copies",
                    doomed.size());
        };
    }
}
