package io.tidetable.tools.backup.upgrade;

import io.tidetable.backup.KeyLoader;
import io.tidetable.client.Tidetable;
import io.tidetable.core.idempotency.Fingerprints;
import io.tidetable.core.idempotency.RowTag;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.FingerprintPage;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * The idempotency keys of a backup without parts.
 *
 * <pre>
 * gzip of:  when it was taken: long | partitions: int | for each page, its size: int and {@link UsedKeys} | 0: int
 * </pre>
 */
final class ReleasedKeys {
    private static final String FILE = "keys.gz";

    private record Header(long takenMillis, int partitions) {}

    private ReleasedKeys() {}

    static void check(Path dir) throws IOException {
        read(dir, _ -> {});
    }

    static void restore(Tidetable client, Path dir) throws IOException {
        boolean[] hasFingerprints = {false};
        Header header = read(dir, page -> hasFingerprints[0] |= page.fingerprints().length > 0);
        var loader = new KeyLoader(client, header.takenMillis, header.partitions);
        read(dir, page -> {
            loader.load(page);
            if (hasFingerprints[0]) return;
            page.keys().stream()
                    .gather(Gatherers.windowFixed(UsedKeys.MOST))
                    .forEach(keys -> loader.load(
                            new UsedKeys(page.partition(), List.of(), fingerprints(keys, header.takenMillis))));
        });
        if (!hasFingerprints[0]) loader.forgetOlderKeys();
        loader.awaitCommits();
    }

    /** 0.6.0 saved no fingerprints. Without one, a key whose lifetime has passed since the backup would be applied again. */
    private static byte[] fingerprints(List<UsedKeys.Key> keys, long takenMillis) {
        byte[] page = FingerprintPage.blank(0, keys.size());
        ByteBuffer out = FingerprintPage.keysOf(page);
        for (UsedKeys.Key key : keys)
            FingerprintPage.put(
                    out, Fingerprints.of(key.high(), key.low()), FingerprintPage.seconds(takenMillis), RowTag.UNKNOWN);
        return page;
    }

    private static Header read(Path dir, Consumer<UsedKeys> pages) throws IOException {
        Path file = dir.resolve(FILE);
        try (var raw = Files.newInputStream(file);
                var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(raw)))) {
            var header = new Header(in.readLong(), in.readInt());
            for (int size; (size = in.readInt()) > 0; ) pages.accept(UsedKeys.CODEC.decode(in.readNBytes(size)));
            // Reading to the end is what compares the checksum.
            if (in.read() >= 0) throw new ZipException("bytes follow its end");
            return header;
        } catch (ZipException | EOFException | MalformedException e) {
            throw new IOException(file + " is damaged or cut short", e);
        }
    }
}
