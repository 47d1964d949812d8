package io.tidetable.tools.ingest.stream;

/**
 * What a stream remembers of its file's bad lines, beside the count of those above its last event.
 *
 * @param below how many were left out below the last event
 * @param lastLine the number of the last of those, or 0
 * @param endedInput whether no line was held back below that one, which may then have been half written
 * @param settled by how many the events in the lines that were dealt with may outnumber the stream's events, because the user
 *     knows that those lines were not applied
 */
public record Skips(long below, long lastLine, boolean endedInput, long settled) {
    public static final Skips NONE = new Skips(0, 0, false, 0);

    /** The last skipped line is to be read again. */
    public Skips withoutLast() {
        return below <= 1 ? NONE.settling(settled) : new Skips(below - 1, lastLine - 1, false, settled);
    }

    public Skips settling(long surplus) {
        return new Skips(below, lastLine, endedInput, surplus);
    }
}
