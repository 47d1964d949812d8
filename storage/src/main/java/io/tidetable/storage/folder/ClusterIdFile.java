package io.tidetable.storage.folder;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.core.spi.storage.ClusterIdStore;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.Tasks;
import io.tidetable.wire.codec.Format;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The file that says whose data the folder holds. Every format version starts it this way:
 *
 * <pre>
 * "TIDEDATA":8 | version:4 | cluster:8 | secret:8 | CRC32C of all before:4
 * </pre>
 */
public final class ClusterIdFile implements ClusterIdStore {
    public static final String FILE = "cluster";
    static final int VERSION = 1;

    private static final long MAGIC = 0x5449444544415441L;
    private static final int CHECKED_BYTES = 28;
    private static final int FILE_BYTES = CHECKED_BYTES + Integer.BYTES;

    private final Disk disk;
    private final Tasks tasks;
    private final SetAside aside;
    private volatile long cluster;
    private Format required = Format.FIRST_ROLLING;
    private long secret;
    private long firstBlockBytes;

    public ClusterIdFile(Disk disk, Tasks tasks, SetAside aside, DamageLog damage, long seed) throws IOException {
        this.disk = disk;
        this.tasks = tasks;
        this.aside = aside;
        this.secret = seed;
        if (disk.list().contains(FILE)) read();
        if (cluster == 0 && !dataFiles().isEmpty())
            damage.foundAtOpening(
                    DamageLog.Kind.MARK,
                    "the file '" + FILE
                            + "' is missing or damaged, so the folder's other files cannot be read, and are set aside");
    }

    private void read() throws IOException {
        ByteBuffer bytes = stored();
        if (bytes.getLong(0) != MAGIC || bytes.getInt(CHECKED_BYTES) != checksum(bytes)) return;
        if (bytes.getInt(8) != VERSION) {
            throw new IOException("the data folder has format version " + bytes.getInt(8)
                    + ", but this program reads only version " + VERSION);
        }
        cluster = bytes.getLong(12);
        secret = bytes.getLong(20);
        try (Disk.File file = disk.open(FILE)) {
            boolean fitsThisDisk = file.size() == Frame.roundUp(FILE_BYTES, disk.blockBytes());
            firstBlockBytes = fitsThisDisk ? disk.blockBytes() : file.size();
        }
    }

    /** The block size of the file system on which the folder was made, since the file is one block long. It is 0 for a new folder. */
    public long firstBlockBytes() {
        return firstBlockBytes;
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
            List<String> unreadable = dataFiles();
            for (String name : unreadable) aside.add(name);
            if (!unreadable.isEmpty() && disk.list().contains(FILE)) aside.add(FILE);
            disk.syncFolder();
            write(id);
        } catch (IOException e) {
            tasks.fail(e);
            throw new UncheckedIOException(e);
        }
        cluster = id;
    }

    @Override
    public void require(Format format) {
        if (!format.isAfter(required)) return;
        try (Disk.File mark = disk.open(FormatMark.name(format))) {
            mark.sync();
            disk.syncFolder();
        } catch (IOException e) {
            tasks.fail(e);
            throw new UncheckedIOException(e);
        }
        required = format;
    }

    /** Writes the file anew if it is no longer what it was. Returns whether it had to. */
    public boolean mend() throws IOException {
        ByteBuffer stored = stored();
        if (stored.slice(0, FILE_BYTES).equals(encode(cluster).slice(0, FILE_BYTES))) return false;
        // It may be the cluster id file of files that were set aside, put back while the node ran.
        if (stored.getLong(0) == MAGIC) aside.add(FILE);
        write(cluster);
        return true;
    }

    private ByteBuffer stored() throws IOException {
        ByteBuffer bytes = allocate();
        try (Disk.File file = disk.open(FILE)) {
            file.sync();
            file.read(bytes, 0);
        }
        return bytes.clear();
    }

    private ByteBuffer encode(long id) {
        ByteBuffer bytes = allocate().putLong(MAGIC).putInt(VERSION).putLong(id).putLong(secret);
        return bytes.putInt(checksum(bytes)).clear();
    }

    private void write(long id) throws IOException {
        try (Disk.File file = disk.open(FILE)) {
            file.write(encode(id), 0);
            file.sync();
        }
        disk.syncFolder();
    }

    private List<String> dataFiles() throws IOException {
        return disk.list().stream()
                .filter(name -> FileNames.JOURNALS.contains(name) || FileNames.isSegment(name))
                .toList();
    }

    /** The files to open: none without a mark, since nothing says whose they are. */
    public List<String> trustedFiles() throws IOException {
        return cluster == 0 ? List.of() : disk.list();
    }

    /** What starts the frames that are written under this name, on this disk and no other. */
    public long marker(String name) {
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
        return disk.allocate((int) Frame.roundUp(FILE_BYTES, disk.blockBytes()));
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.slice(0, CHECKED_BYTES));
        return (int) crc.getValue();
    }
}
