package io.tidetable.tools.backup.save;

import io.tidetable.wire.backup.BackupPart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides a table's partitions into parts, and chooses the layers of the last backup that each part may reuse. */
final class PartPlan {
    /** A task keeps about 40 bytes on the heap for each row of its part. */
    private static final long PART_ROWS = 500_000;

    private static final long PART_BYTES = 256 << 20;

    /** A small table is still split, down to parts of this size, so that a node works on several at once. */
    private static final long LEAST_PART_BYTES = 8 << 20;

    private static final int SMALL_PARTS_PER_OWNER = 3;

    /** A table that would get this many times its parts is divided anew, and so written whole. */
    private static final int MOST_GROWTH = 4;

    private static final int MOST_REUSED_LAYERS = 15;

    private PartPlan() {}

    /** Each part has partitions of one owner. The owners take turns in the list. */
    static List<BackupPart> fresh(List<Integer> owners, long rows, long bytes) {
        Collection<List<Integer>> byOwner = IntStream.range(0, owners.size())
                .boxed()
                .collect(Collectors.groupingBy(owners::get))
                .values();
        long all = Math.max(Math.ceilDiv(rows, PART_ROWS), Math.ceilDiv(bytes, PART_BYTES));
        long few = Math.clamp(bytes / byOwner.size() / LEAST_PART_BYTES, 1, SMALL_PARTS_PER_OWNER);
        int perOwner = (int) Math.min(owners.size(), Math.max(Math.ceilDiv(all, byOwner.size()), few));
        List<BackupPart> parts = new ArrayList<>();
        for (long turn = 0; turn < perOwner; turn++)
            for (List<Integer> own : byOwner) {
                List<Integer> some =
                        own.subList((int) (turn * own.size() / perOwner), (int) ((turn + 1) * own.size() / perOwner));
                if (!some.isEmpty()) parts.add(new BackupPart(some, List.of(), ""));
            }
        return parts;
    }

    /**
     * The last backup's parts, unless the table has outgrown them. A layer is not reused once half of its rows have changed, and of many
     * layers only the largest are. That bounds what a restore reads.
     */
    static List<BackupPart> after(List<BackupPart> last, List<BackupPart> fresh, Predicate<BackupPart.Layer> mayReuse) {
        List<BackupPart> parts = last.stream()
                .map(part -> new BackupPart(
                        part.partitions(),
                        part.layers().stream()
                                .filter(layer -> 2L * layer.liveEntries() >= layer.entries() && mayReuse.test(layer))
                                .sorted(Comparator.comparingInt(BackupPart.Layer::liveEntries)
                                        .reversed())
                                .limit(MOST_REUSED_LAYERS)
                                .toList(),
                        ""))
                .toList();
        boolean reuses = parts.stream().anyMatch(part -> !part.layers().isEmpty());
        return reuses && fresh.size() < MOST_GROWTH * parts.size() ? parts : fresh;
    }
}
