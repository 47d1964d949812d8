package io.tidetable.core.read;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.jobs.JobDirectory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The watermarks' tables of main whose names a named job has given to tables of its own. No deploy can do that now, but an
 * older cluster or backup may hold such a pair. Clients look in main first, so their requests for that job's rows come here.
 */
public final class HiddenTables {
    private static final byte[] CLOCK_KEY = Catalog.CLOCK_KEY.getBytes(StandardCharsets.UTF_8);

    private final Catalog catalog;
    private final JobDirectory directory;
    /** The named job's name, by the number of the table that hides its own. */
    private final Map<Integer, String> jobs = new HashMap<>();

    HiddenTables(Catalog catalog, JobDirectory directory) {
        this.catalog = catalog;
        this.directory = directory;
        for (String clock : catalog.clockTables())
            directory
                    .find(job -> job.names().tables().contains(clock))
                    .ifPresent(job -> jobs.put(catalog.tableIndex(clock), job.name()));
    }

    @SuppressWarnings("ReferenceEquality")
    HiddenTables updated(Catalog newCatalog, JobDirectory newDirectory) {
        return newCatalog == catalog && newDirectory == directory ? this : new HiddenTables(newCatalog, newDirectory);
    }

    /** Whether the table of that number hides a named job's. */
    public boolean behind(int table) {
        return !jobs.isEmpty() && jobs.containsKey(table);
    }

    /** @throws MalformedException if the key in that range can only be meant for a hidden table */
    public void check(int table, byte[] bytes, int from, int to) {
        if (behind(table) && !Arrays.equals(bytes, from, to, CLOCK_KEY, 0, CLOCK_KEY.length))
            throw new MalformedException(
                    "'%s' is a watermark of job 'main', whose only row is '%s'. For the table of that name in job '%s', name that job"
                            .formatted(catalog.tables().get(table).name(), Catalog.CLOCK_KEY, jobs.get(table)));
    }
}
