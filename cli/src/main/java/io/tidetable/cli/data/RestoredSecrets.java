package io.tidetable.cli.data;

import io.tidetable.client.JobId;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.settings.Settings;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The values that a restore is given for the secret parameters which its backup has left out. */
final class RestoredSecrets {
    @Option(
            names = "--param",
            paramLabel = "[JOB:]K=V",
            description = "A secret parameter that the backup has left out. May be repeated.")
    private Map<String, String> parameters = new LinkedHashMap<>();

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A settings file whose 'param' lines have those values, so that no command line shows them.")
    private @Nullable Path settings;

    /**
     * A name without a job is main's, as in every settings file. On the command line it may also be that of the only job restored.
     *
     * @throws IllegalStateException naming every value that is missing
     */
    List<JobBackup> addedTo(List<JobBackup> backups) throws IOException {
        Map<String, String> values = new HashMap<>();
        if (settings != null) values.putAll(Settings.read(settings).parameters());
        values.putAll(parameters);
        Set<String> unused = new TreeSet<>(parameters.keySet());
        List<String> missing = new ArrayList<>();
        List<JobBackup> whole = new ArrayList<>();
        for (JobBackup backup : backups) {
            List<JobSpec.Parameter> given = new ArrayList<>();
            for (String name : backup.manifest().secrets()) {
                String qualified = backup.name() + ":" + name;
                boolean mayBeBare = backup.name().equals(JobId.MAIN.name())
                        || (backups.size() == 1 && parameters.containsKey(name));
                String key = mayBeBare && !values.containsKey(qualified) ? name : qualified;
                String value = values.get(key);
                if (value == null) missing.add("--param " + key + "=VALUE");
                else given.add(new JobSpec.Parameter(name, value));
                unused.remove(key);
            }
            whole.add(new JobBackup(
                    backup.name(),
                    backup.resources(),
                    backup.folder(),
                    backup.manifest().withSecrets(given)));
        }
        if (!missing.isEmpty())
            throw new IllegalStateException(Printable.printable("the backup has left out secret parameters. Nothing was"
                    + " changed. Give " + String.join(" ", missing)
                    + ", or name a file of such lines 'param = K=V' with --config"));
        if (!unused.isEmpty())
            throw new IllegalStateException(Printable.printable("--param: the backup has not left out " + unused
                    + ". Nothing was changed. Change other parameters after the restore, with 'job deploy'"));
        return whole;
    }
}
