package io.tidetable.cli.data;

import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A backup's streams: their offsets, which the manifest lists, and the checksums that resends are compared with (P2). */
final class BackupStreams {
    private static final String FILE = "checksums.json";
    private static final int STREAMS_AT_ONCE = 1000;

    private record Entry(BackupManifest.Offset offset, List<Reply.Checksum> checksums) {}

    private BackupStreams() {}

    /** Writes the checksums, and returns the offsets. */
    static List<BackupManifest.Offset> write(Snapshot snapshot, Path dir) throws IOException {
        List<BackupManifest.Offset> offsets = new ArrayList<>();
        List<Entry> entries = new ArrayList<>();
        for (Reply.StreamChecksums stream : snapshot.checksums()) {
            Reply.StreamOffset at = stream.position();
            Catalog.Source source = snapshot.catalog().sources().get(at.source());
            if (!maySendAgain(source)) continue;
            offsets.add(new BackupManifest.Offset(RestoredSources.role(source.name()), at.stream(), at.nextOffset()));
            if (!stream.checksums().isEmpty()) entries.add(new Entry(offsets.getLast(), stream.checksums()));
        }
        BackupManifest.writeDurably(dir.resolve(FILE), JsonMapper.shared().writeValueAsBytes(entries));
        return offsets;
    }

    /** A source that the job has dropped counts too: once a deploy brought it back, its events would be applied twice. */
    private static boolean maySendAgain(Catalog.Source source) {
        return !source.name().startsWith(Catalog.IMPORT_PREFIX)
                && !Catalog.isReplaced(source.name())
                && (source.live() || !source.name().startsWith(Catalog.RETRY_PREFIX));
    }

    /** Backups of earlier releases have none. */
    static Map<BackupManifest.Offset, List<Reply.Checksum>> readChecksums(Path dir) throws IOException {
        Path file = dir.resolve(FILE);
        Map<BackupManifest.Offset, List<Reply.Checksum>> checksums = new HashMap<>();
        if (!Files.exists(file)) return checksums;
        try {
            for (Entry entry : JsonMapper.shared().readValue(file, Entry[].class))
                checksums.put(entry.offset, entry.checksums);
        } catch (JacksonException e) {
            throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
        return checksums;
    }

    static void restore(
            Tidetable client,
            List<BackupManifest.Offset> offsets,
            Map<BackupManifest.Offset, List<Reply.Checksum>> checksums,
            RestoredSources sources) {
        Catalog catalog = client.map().catalog();
        DataCommand.inGroups(offsets, STREAMS_AT_ONCE, offset -> {
            int source = catalog.sourceIndex(sources.name(offset.source()));
            var position = new Reply.StreamOffset(source, offset.stream(), offset.nextOffset());
            return client.admin()
                    .restoreStream(new Reply.StreamChecksums(position, checksums.getOrDefault(offset, List.of())));
        });
    }
}
