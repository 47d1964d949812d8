package io.tidetable.tools.backup;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.backup.Renewal;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.tools.settings.SecretParameters;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Restoring;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a backup folder holds. It is written last, so a folder without it is no backup.
 *
 * @param id names the streams of a restore, so that one can be run again
 * @param secrets the names of the parameters that were left out, and that a restore must be given
 * @param sources the live ones, whose fields say how the records of dead letters are packed
 */
public record BackupManifest(
        int format,
        String id,
        long epoch,
        Clock clock,
        int jarCrc32c,
        List<JobSpec.Parameter> parameters,
        List<String> secrets,
        List<Table> tables,
        List<Catalog.Source> sources,
        List<Offset> streams) {
    /**
     * Format 1 has neither rows' deadlines, idempotency keys nor a catalog. Format 2 lacks {@link BackupChecksums}, batch time, expiries
     * that were yet to be reported, and the bytes of strings that are not UTF-8. Format 3 does not mark the lines
     * of rows that had expired. Format 4 lacks the streams' states. Up to format 5, rows are JSON Lines and there are no {@link BackupParts}.
     * Those of format 6 do not name their job. Up to format 7, the parameters include the secret ones.
     */
    public static final int FORMAT = 8;

    public static final String JAR = "job.jar";

    /** Before the name of the file with an output's records, in a backup without parts. */
    public static final String RELEASED_OUTPUT_PREFIX = "output-";

    public static final String FILE = "backup.json";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public record Table(String name, long rows) {}

    /** Batch time and the calendar's at one moment of the backup. Formats 1 and 2 do not say, and have zeros. */
    public record Clock(long batchMillis, long calendarMillis) {
        public static final Clock UNKNOWN = new Clock(0, 0);
    }

    /** @param source in formats 1 and 2, as {@link Catalog#role} names it */
    public record Offset(String source, String stream, long nextOffset) {}

    public static BackupManifest read(BackupStore dir) throws IOException {
        String file = dir.describe(FILE);
        if (!dir.has(FILE)) throw new DamagedBackupException(dir + " is not a finished backup: it has no " + FILE);
        try {
            var json = MAPPER.readTree(dir.read(FILE));
            int format = json.path("format").asInt(0);
            if (format < 1 || format > FORMAT) {
                String problem = file + " has format " + format + ", and this version reads up to " + FORMAT;
                throw format < 1 ? new DamagedBackupException(problem) : new IOException(problem);
            }
            if (format >= 3 || BackupChecksums.areIn(json)) BackupChecksums.verify(json.asObject(), dir);
            json.asObject().putIfAbsent("clock", MAPPER.valueToTree(Clock.UNKNOWN));
            json.asObject().putIfAbsent("secrets", MAPPER.createArrayNode());
            return MAPPER.readerFor(BackupManifest.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(json);
        } catch (JacksonException e) {
            throw new DamagedBackupException(file + " is damaged: " + e.getOriginalMessage());
        }
    }

    public void write(BackupStore dir) throws IOException {
        var json = BackupChecksums.addTo(MAPPER.valueToTree(this), dir);
        dir.write(FILE, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(json));
    }

    /** @param storedAnyway gets a secret parameter's name */
    public BackupManifest withoutSecrets(Predicate<String> storedAnyway) {
        List<JobSpec.Parameter> hidden = parameters.stream()
                .filter(each -> SecretParameters.isSecret(each) && !storedAnyway.test(each.name()))
                .toList();
        return with(
                parameters.stream().filter(each -> !hidden.contains(each)).toList(),
                hidden.stream().map(JobSpec.Parameter::name).toList());
    }

    /** @param given a value for each of the {@link #secrets} */
    public BackupManifest withSecrets(List<JobSpec.Parameter> given) {
        return with(Stream.concat(parameters.stream(), given.stream()).toList(), List.of());
    }

    private BackupManifest with(List<JobSpec.Parameter> kept, List<String> leftOut) {
        return new BackupManifest(format, id, epoch, clock, jarCrc32c, kept, leftOut, tables, sources, streams);
    }

    public JobSpec job(BackupStore dir) throws IOException {
        byte[] jar = dir.read(JAR);
        if (BackupChecksums.of(jar) != jarCrc32c)
            throw new IOException(dir.describe(JAR) + " is damaged: its checksum is wrong");
        return new JobSpec(jar, parameters);
    }

    public boolean hasDeadlinesAndKeys() {
        return format >= 2;
    }

    /** Whether every value and every source's name is as the cluster had it. */
    public boolean isExact() {
        return format >= 3;
    }

    public boolean hasParts() {
        return format >= 6;
    }

    boolean hasTypedCatalog() {
        return format >= 5;
    }

    Restoring restoring() {
        return new Restoring(id, clock.batchMillis, clock.calendarMillis);
    }

    /** About the batch time of a cluster that restores this backup now. */
    long batchMillisNow() {
        return restoring().batchMillisAt(System.currentTimeMillis());
    }

    /** For a restore that begins now. */
    public Renewal renewal(Catalog catalog, String table) {
        return Renewal.of(catalog, table, clock.batchMillis, batchMillisNow());
    }

    public ExpiredRows expiredByNow(Catalog catalog, String table) {
        boolean timersPaused = parameters.contains(JobSpec.PAUSED)
                || parameters.contains(new JobSpec.Parameter(JobSpec.TIMERS_PAUSED, "true"));
        return ExpiredRows.afterRestore(catalog, table, batchMillisNow(), timersPaused);
    }

    public long rows() {
        return tables.stream().mapToLong(Table::rows).sum();
    }

    public String summary() {
        return rows() + " rows in " + tables.size() + " tables, " + streams.size() + " streams and the job, at epoch "
                + epoch;
    }

    public ObjectNode summaryJson() {
        return JsonObjects.object()
                .put("epoch", epoch)
                .put("rows", rows())
                .put("tables", tables.size())
                .put("streams", streams.size());
    }
}
