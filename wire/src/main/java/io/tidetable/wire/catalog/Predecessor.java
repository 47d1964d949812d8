package io.tidetable.wire.catalog;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A cluster from whose backup this one was restored, directly or through others. Its Kafka sink may not have written all of
 * an output, so a restore puts the rows of its {@link Outputs log} into this cluster's, under keys that no follower reads:
 *
 * <pre>
 * key "predecessors"   a chunk whose records are the text of a list of these, oldest first
 * key "5f3a:3/17"      what cluster 5f3a had under the key "3/17"
 * </pre>
 *
 * @param oldestEpoch that of its first record that the restore loaded, or 0 if it loaded none
 * @param epoch that of its backup
 * @param topic the one that its sink wrote to
 */
public record Predecessor(long cluster, long oldestEpoch, long epoch, String topic) {
    public static final String LIST_KEY = "predecessors";

    /** Its row's key in a later cluster's log. */
    public String key(byte[] ownKey) {
        return "%x:%s".formatted(cluster, new String(ownKey, StandardCharsets.US_ASCII));
    }

    /** The cluster that such a key names. */
    public static long clusterOf(String key) {
        return Long.parseUnsignedLong(key.substring(0, key.indexOf(':')), 16);
    }

    /** From the packed row of the {@link #LIST_KEY}. */
    public static List<Predecessor> list(byte[] row) {
        return new String(Outputs.Chunk.of(row).records(), StandardCharsets.US_ASCII)
                .lines()
                .map(line -> line.split(" "))
                .map(words -> new Predecessor(
                        Long.parseUnsignedLong(words[0], 16),
                        Long.parseLong(words[1]),
                        Long.parseLong(words[2]),
                        words[3]))
                .toList();
    }

    /** The reverse of {@link #list}. */
    public static byte[] row(List<Predecessor> all) {
        byte[] text = all.stream()
                .map(each -> "%x %s %s %s".formatted(each.cluster, each.oldestEpoch, each.epoch, each.topic))
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.US_ASCII);
        return new Outputs.Chunk(0, 0, 0, 0, 0, text).toRow();
    }
}
