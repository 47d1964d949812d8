package io.tidetable.client;

import java.util.List;

/**
 * An erasure whose rows and dead letters are deleted. The cluster goes on to clear its disks by itself.
 *
 * @param number for {@link Tidetable#erasure}; it is the epoch from which the rows are missing
 * @param rows how many of the rows existed
 * @param keptIn the tables that still have a row with one of the keys, since they were not named
 * @param keptLetters the keys of the dead letters that hold a key's bytes but may be someone else's, and so stay
 * @param waitsFor as in {@link Progress}
 */
public record Erasure(
        long number, int rows, int deadLetters, List<String> keptIn, List<String> keptLetters, List<String> waitsFor) {
    /**
     * @param partitions how many have yet to write a new checkpoint
     * @param nodes those, up or down, whose files may still hold the keys
     * @param waitsFor the waiting records, outputs and request ids that still hold the keys, in words
     * @param needsKeys whether the cluster has to be given the rows again, by {@link Tidetable#resumeErasure}
     * @param undecided the tables in which the cluster has found the keys since the erasure began. It stays pending until each is
     *     erased by {@link Tidetable#resumeErasure}, or spared by {@link Tidetable#spareInErasure}.
     */
    public record Progress(
            int partitions, List<String> nodes, List<String> waitsFor, boolean needsKeys, List<String> undecided) {
        public Progress(int partitions, List<String> nodes, List<String> waitsFor, boolean needsKeys) {
            this(partitions, nodes, waitsFor, needsKeys, List.of());
        }

        public boolean gone() {
            return nodes.isEmpty() && waitsFor.isEmpty();
        }
    }
}
