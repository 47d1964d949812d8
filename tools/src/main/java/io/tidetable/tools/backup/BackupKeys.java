package io.tidetable.tools.backup;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.core.idempotency.RowTag;
import io.tidetable.storage.io.Durably;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.FingerprintPage;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * A backup's idempotency keys. Without them, an update that the backup holds would be applied again when it is retried.
 *
 * <pre>
 * gzip of:  when it was taken: long | partitions: int | for each page, its size: int and {@link UsedKeys} | 0: int
 * </pre>
 */
public final class BackupKeys {
    private static final String FILE = "keys.gz";
    private static final int REQUESTS_AT_ONCE = 256;

    private interface Visitor {
        void page(UsedKeys page, long takenMillis, int partitions);
    }

    private BackupKeys() {}

    public static void write(Tidetable client, long epoch, Path dir) throws IOException {
        int partitions = client.map().owners().size();
        Path partial = dir.resolve(FILE + ".partial");
        try (var out =
                new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(partial))))) {
            out.writeLong(System.currentTimeMillis());
            out.writeInt(partitions);
            Queue<CompletableFuture<Reply.Keys>> asked = new ArrayDeque<>();
            for (int next = 0; next < partitions || !asked.isEmpty(); ) {
                while (next < partitions && asked.size() < REQUESTS_AT_ONCE)
                    asked.add(client.admin().usedKeys(next++, 0, epoch, 0));
                Reply.Keys page = Futures.await(asked.remove());
                if (page.through() < epoch || page.next() < FingerprintPage.END)
                    asked.add(client.admin().usedKeys(page.used().partition(), page.through(), epoch, page.next()));
                out.writeInt(UsedKeys.CODEC.size(page.used()));
                out.write(UsedKeys.CODEC.encode(page.used()));
            }
            out.writeInt(0);
        }
        Durably.replace(dir.resolve(FILE), partial);
    }

    public static void check(Path dir) throws IOException {
        read(dir, (_, _, _) -> {});
    }

    /**
     * A key goes to its row's partition. A key whose row is unknown goes to each partition that has a share of its old partition's
     * hashes, under a tag by which an erasure finds all those copies.
     */
    public static void restore(Tidetable client, Path dir) throws IOException {
        int now = client.map().owners().size();
        Queue<CompletableFuture<?>> sent = new ArrayDeque<>();
        Consumer<UsedKeys> send = some -> {
            if (sent.size() == REQUESTS_AT_ONCE) Futures.await(sent.remove());
            sent.add(client.admin().restoreKeys(some));
        };
        boolean[] hasFingerprints = {false};
        long taken = read(dir, (page, takenMillis, before) -> {
            LongUnaryOperator retag = tag -> before == now ? tag : RowTag.leaving(tag, page.partition(), before);
            List<UsedKeys.Key> kept = stillKept(page, retag, Math.max(0, System.currentTimeMillis() - takenMillis));
            // A fingerprint without a tag is the mark of an erasure, and no key.
            byte[] fingerprints = page.fingerprints().length == 0
                    ? page.fingerprints()
                    : FingerprintPage.retagged(
                            page.fingerprints(), tag -> tag == RowTag.NONE ? tag : retag.applyAsLong(tag));
            hasFingerprints[0] |= fingerprints.length > 0;
            for (int partition : Partitioning.overlapping(page.partition(), before, now)) {
                // An erasure looks for a row's keys only in the row's partition. A dead letter lies where its key
                // says, and not its hash.
                LongPredicate elsewhere = tag ->
                        RowTag.liesOutside(tag, partition, now) && !RowTag.liesOutside(tag, page.partition(), before);
                List<UsedKeys.Key> keys = kept.stream()
                        .filter(key -> !elsewhere.test(key.rowTag()))
                        .toList();
                for (int from = 0; from < keys.size(); from += UsedKeys.MOST)
                    send.accept(new UsedKeys(
                            partition, keys.subList(from, Math.min(keys.size(), from + UsedKeys.MOST))));
                if (fingerprints.length == 0) continue;
                byte[] own = FingerprintPage.without(fingerprints, (_, tag) -> elsewhere.test(tag));
                if (!FingerprintPage.isBlank(own)) send.accept(new UsedKeys(partition, List.of(), own));
            }
        });
        // A backup of 0.6.0 or an earlier release knows no key beyond its lifetime.
        for (int partition = 0; partition < now && !hasFingerprints[0]; partition++)
            send.accept(new UsedKeys(partition, List.of(), FingerprintPage.forgottenUpTo(taken)));
        sent.forEach(Futures::await);
    }

    private static List<UsedKeys.Key> stillKept(UsedKeys page, LongUnaryOperator retag, long ageMillis) {
        return page.keys().stream()
                .filter(key -> key.millisLeft() > ageMillis)
                .map(key -> new UsedKeys.Key(
                        key.high(),
                        key.low(),
                        key.bodyHash(),
                        key.applied(),
                        key.millisLeft() - ageMillis,
                        retag.applyAsLong(key.rowTag())))
                .toList();
    }

    /** Returns when the backup was taken. */
    private static long read(Path dir, Visitor visitor) throws IOException {
        Path file = dir.resolve(FILE);
        try (var raw = Files.newInputStream(file);
                var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(raw)))) {
            long takenMillis = in.readLong();
            int partitions = in.readInt();
            for (int size; (size = in.readInt()) > 0; )
                visitor.page(UsedKeys.CODEC.decode(in.readNBytes(size)), takenMillis, partitions);
            // Reading to the end is what compares the checksum.
            if (in.read() >= 0) throw new ZipException("bytes follow its end");
            return takenMillis;
        } catch (ZipException | EOFException | MalformedException e) {
            throw new IOException(file + " is damaged or cut short", e);
        }
    }
}
