package io.tidetable.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.wal.format.EncodedEntries;
import io.tidetable.core.wal.format.EncodedTails;
import io.tidetable.storage.Storage;
import io.tidetable.storage.io.DiskIo;
import io.tidetable.storage.io.FileDisk;
import io.tidetable.storage.io.Sizes;
import io.tidetable.storage.io.Threads;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.FingerprintPage;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.Rejected;
import io.tidetable.wire.frame.Resent;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Sample bytes of the layouts that no {@link Codec} writes. A new layout that is stored or sent gets a sample here. */
final class HandWrittenLayouts {
    /** Each sample's line starts so. */
    static final String MARK = "bytes:";

    /** Longer samples are recorded by length and checksum. */
    private static final int SHOWN_BYTES = 256;

    private static final byte[] BODY = "body".getBytes(UTF_8);

    private record Scalars(
            boolean flag, int small, long large, double real, String text, Map<String, List<Long>> map) {}

    private final List<String> lines = new ArrayList<>();

    private HandWrittenLayouts() {}

    /** @param folder an empty one */
    static List<String> in(Format active, Path folder) throws IOException, ReflectiveOperationException {
        var layouts = new HandWrittenLayouts();
        layouts.ofClients();
        layouts.ofLinks();
        layouts.ofControlLog(folder.resolve("checked"));
        layouts.ofHistory(active, Files.createDirectory(folder.resolve("data")));
        EngineSample.run(active, layouts::add);
        return layouts.lines;
    }

    private void ofClients() {
        add("codec", Codec.of(Scalars.class).encode(new Scalars(true, 1, 2, 3.5, "é", Map.of("k", List.of(4L)))));
        byte[] head = new byte[64];
        add("list-of-reads", Arrays.copyOf(head, ReadList.putHead(head, 0, 1, 300, true, 5)));
        add("resent-letter", Resent.entryOf(BODY, "stage", "source", new byte[] {1, 2}, true, false, ""));
        add("rejected-record", new Rejected("cause", BODY).toEntry());
        add("kafka-stamp", KafkaEntry.stamp(1234));
        for (KafkaEntry entry : List.of(KafkaEntry.EVENT, KafkaEntry.BUNDLE, KafkaEntry.REJECTED))
            add("kafka-" + entry, entry.of(BODY));
        byte[] page = FingerprintPage.blank(1, 1);
        FingerprintPage.put(FingerprintPage.keysOf(page), 2, 3, 4);
        add("fingerprints", page);
    }

    private void ofLinks() throws ReflectiveOperationException {
        var header = (ByteBuf) call("node.link.Segments", "header", 1L, 2L, 3);
        add("segment-header", ByteBufUtil.getBytes(header));
        header.release();
        var attempts = List.of(new ToExecutor.AttemptId(7, 300), new ToExecutor.AttemptId(8, 2));
        add("manifest", (byte[])
                call("core.message.PackedManifest", "pack", attempts, List.of(new Peer("n1", 7, "a"))));
    }

    private void ofControlLog(Path file) throws IOException, ReflectiveOperationException {
        Object entry = ((List<?>) call("consensus.raft.Fragments", "cut", 5L, BODY)).getFirst();
        add("control-log-entry", ((ByteString) entry).toByteArray());
        call("consensus.raft.CheckedFile", "write", file, Codec.of(String.class), "body");
        add("control-log-file", Files.readAllBytes(file));
    }

    private void ofHistory(Format active, Path folder) throws IOException {
        List<LogEntry> updates = List.of(new LogEntry(1, 2, 3, 4, 5, 6, "account", BODY, LogEntry.IdKind.MADE_UP));
        var entries = new EncodedEntries();
        entries.add(7, FlatEntries.of(updates).open(0, new FlatEntry()));
        byte[] record = entries.toRecord(active);
        add("journal-entries", record);
        add("journal-tails", EncodedTails.write(active, List.of(new Tail(1, 7, 8, updates))));
        var chunk = new Lineage(1, 2, updates, List.of(3L), List.of(0))
                .toChunk(active, new ChunkId(1, 7, ChunkId.Kind.LINEAGE, 8, 9, 0, true), List.of(BODY));
        add("lineage", chunk.sections().getFirst());
        ChunkBatch batch = ChunkBatch.of(List.of(chunk));
        add("chunk-directory", batch.directory());

        Queue<Runnable> tasks = new ArrayDeque<>();
        Executor later = tasks::add;
        var threads = new Threads(later, later, later, later, later, later, later, Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
        try (var storage =
                Storage.open(FileDisk.lock(folder, DiskIo.BUFFERED), Sizes.DEFAULTS, threads, new DamageLog(), 1)) {
            storage.clusterIdFile().claim(2);
            storage.journal().recover();
            storage.journal().append(record, () -> {});
            storage.chunks().put(List.of(batch), () -> {});
            while (!tasks.isEmpty()) tasks.remove().run();
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList())
                add("file-" + file.getFileName(), withoutPadding(Files.readAllBytes(file)));
        }
    }

    private static byte[] withoutPadding(byte[] file) {
        int end = file.length;
        while (end > 0 && file[end - 1] == 0) end--;
        return Arrays.copyOf(file, end);
    }

    /** For a layout that only its own package may write. */
    private static Object call(String type, String name, Object... arguments) throws ReflectiveOperationException {
        for (Method method : Class.forName("io.tidetable." + type).getDeclaredMethods()) {
            if (!method.getName().equals(name) || method.getParameterCount() != arguments.length) continue;
            method.setAccessible(true);
            return method.invoke(null, arguments);
        }
        throw new NoSuchMethodException(type + "." + name);
    }

    private void add(String name, byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        lines.add(MARK + name + " "
                + (bytes.length <= SHOWN_BYTES
                        ? "0x" + HexFormat.of().formatHex(bytes)
                        : "%d bytes with the CRC32C %08x".formatted(bytes.length, checksum.getValue())));
    }
}
