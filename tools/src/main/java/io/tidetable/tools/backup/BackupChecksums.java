package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The part of a backup's manifest that shows damage: a checksum of every other file, and one of the manifest itself. */
public final class BackupChecksums {
    private static final String FILES = "files";
    private static final String OWN = "crc32c";

    private BackupChecksums() {}

    /** Call once all other files are written. */
    static ObjectNode addTo(ObjectNode manifest, BackupStore dir) throws IOException {
        ObjectNode files = manifest.putObject(FILES);
        for (String name : dir.list()) if (!name.endsWith("/")) files.put(name, of(dir, name));
        return manifest.put(OWN, of(manifest));
    }

    /** A manifest that has checksums is held to them whatever format it names, since the damage may be in that number. */
    static boolean areIn(JsonNode manifest) {
        return manifest.has(OWN) || manifest.has(FILES);
    }

    static void verify(ObjectNode manifest, BackupStore dir) throws IOException {
        JsonNode own = manifest.path(OWN);
        if (!own.isInt() || own.intValue() != of(manifest.deepCopy().without(OWN)))
            throw damaged(dir.describe(BackupManifest.FILE), "");
        for (Map.Entry<String, JsonNode> entry : manifest.path(FILES).properties()) {
            String name = entry.getKey();
            boolean needed = !name.startsWith(BackupManifest.RELEASED_OUTPUT_PREFIX);
            if (!dir.has(name)) {
                if (needed) throw new DamagedBackupException(dir.describe(name) + " is missing from the backup");
            } else if (of(dir, name) != entry.getValue().intValue()) {
                throw damaged(
                        dir.describe(name), needed ? "" : ". A restore does not need it, so move it away to go on");
            }
        }
    }

    static int of(JsonNode json) {
        return of(JsonMapper.shared().writeValueAsBytes(json));
    }

    public static int of(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static int of(BackupStore dir, String name) throws IOException {
        try (var in = new CheckedInputStream(dir.open(name), new CRC32C())) {
            in.transferTo(OutputStream.nullOutputStream());
            return (int) in.getChecksum().getValue();
        }
    }

    private static IOException damaged(String file, String advice) {
        return new DamagedBackupException(file + " is damaged: its checksum is wrong" + advice);
    }
}
