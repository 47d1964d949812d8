package io.tidetable.client;

import java.util.List;

/**
 * An erasure whose rows and dead letters are deleted. The cluster goes on to clear its disks by itself.
 *
 * @param number for {@link Tidetable#erasure}; it is the epoch from which the rows are missing
 * @param rows how many of the rows existed
 * @param keptIn the tables that still have a row with one of the keys, since it was not named, or a record that names one
 *     and waits for event time under another key; and as "output:NAME" each
 *     output, whose records may hold the keys until their time has passed
 * @param keptLetters the keys of up to 1,000 dead letters that mention a key but may be someone else's, and so stay
 */
public record Erasure(long number, int rows, int deadLetters, List<String> keptIn, List<String> keptLetters) {
    /**
     * @param partitions how many have yet to write a new checkpoint
     * @param nodes those, up or down, whose files may still hold the keys
     */
    public record Progress(int partitions, List<String> nodes) {
        public boolean gone() {
            return nodes.isEmpty();
        }
    }
}
