package io.tidetable.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.core.port.ClusterMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that says whose data the folder holds. Every format version starts it this way:
 *
 * <pre>
 * "TIDEDATA":8 | version:4 | cluster:8 | secret:8 | CRC32C of all before:4
 * </pre>
 */
final class Mark implements ClusterMark {
    static final String FILE = "cluster";
    static final int VERSION = 1;

    private static final Logger LOG = LoggerFactory.getLogger(Mark.class);
    private static final long MAGIC = 0x5449444544415441L;
    private static final int CHECKED_BYTES = 28;

    private final Disk disk;
    private final Tasks tasks;
    private volatile long cluster;
    private long secret;

    Mark(Disk disk, Tasks tasks, long seed) throws IOException {
        this.disk = disk;
        this.tasks = tasks;
        this.secret = seed;
        if (disk.list().contains(FILE)) read();
    }

    private void read() throws IOException {
        ByteBuffer bytes = allocate();
        try (Disk.File file = disk.open(FILE)) {
            file.sync();
            file.read(bytes, 0);
        }
        if (bytes.getLong(0) != MAGIC || bytes.getInt(CHECKED_BYTES) != checksum(bytes)) {
            LOG.warn("The data folder's file '{}' is damaged, so the folder counts as empty", FILE);
            return;
        }
        if (bytes.getInt(8) != VERSION) {
            throw new IOException("the data folder has format version " + bytes.getInt(8)
                    + ", but this program reads only version " + VERSION);
        }
        cluster = bytes.getLong(12);
        secret = bytes.getLong(20);
    }

    @Override
    public long cluster() {
        return cluster;
    }

    @Override
    public void claim(long id) {
        if (id == cluster) return;
        if (cluster != 0)
            throw new IllegalStateException("the data folder belongs to cluster " + cluster + ", not " + id);
        try {
            for (String name : disk.list()) {
                if (FileJournal.FILES.contains(name) || Segment.isName(name)) disk.delete(name);
            }
            disk.syncFolder();
            ByteBuffer bytes =
                    allocate().putLong(MAGIC).putInt(VERSION).putLong(id).putLong(secret);
            try (Disk.File file = disk.open(FILE)) {
                file.write(bytes.putInt(checksum(bytes)).clear(), 0);
                file.sync();
            }
            disk.syncFolder();
        } catch (IOException e) {
            tasks.fail(e);
            throw new UncheckedIOException(e);
        }
        cluster = id;
    }

    /** The files to open: none without a mark, since nothing says whose they are. */
    List<String> trustedFiles() throws IOException {
        return cluster == 0 ? List.of() : disk.list();
    }

    /** What starts the frames that are written under this name, on this disk and no other. */
    long marker(String name) {
        if (cluster == 0) throw new IllegalStateException("nothing may be stored before the folder is claimed");
        return Hashing.komihash5_0()
                .hashStream()
                .putInt(VERSION)
                .putLong(cluster)
                .putLong(secret)
                .putString(name)
                .getAsLong();
    }

    private ByteBuffer allocate() {
        return disk.allocate((int) Frame.roundUp(CHECKED_BYTES + Integer.BYTES, disk.blockBytes()));
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.slice(0, CHECKED_BYTES));
        return (int) crc.getValue();
    }
}
