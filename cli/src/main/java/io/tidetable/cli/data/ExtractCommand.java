package io.tidetable.cli.data;

import io.tidetable.tools.backup.BackupAddress;
import io.tidetable.tools.backup.Extractor;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "extract",
        description = {
            "Writes a backup's tables and outputs as gzipped JSON Lines, without a cluster. 'import' loads a table's file.",
            BackupLocation.BUCKET_HELP
        })
public final class ExtractCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(
            index = "0",
            paramLabel = "PLACE",
            converter = BackupLocation.Converter.class,
            description = BackupLocation.READ_HELP)
    private BackupAddress address = BackupAddress.ofFolder(Path.of(""));

    @Parameters(index = "1", paramLabel = "FOLDER", description = "Gets a file NAME.jsonl.gz for each table.")
    private Path folder = Path.of("");

    @Option(
            names = "--table",
            paramLabel = "NAME",
            description = "A table, or output:NAME. It may be repeated. Default: all.")
    private List<String> tables = new ArrayList<>();

    @Option(names = "--job", paramLabel = "NAME", description = "The job. Default: main, or the backup's only job.")
    private @Nullable String job;

    @Option(names = "--json", description = "Print only JSON on standard output.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        address = address.resolved();
        List<JobBackup> all = address.read();
        JobBackup backup = job == null ? all.getFirst() : JobBackup.named(job, all);
        var extractor = new Extractor(address.store(), backup);
        ObjectNode result = JsonObjects.object().put("epoch", backup.manifest().epoch());
        PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
        address.backup().ifPresent(name -> result.put("backup", name));
        if (!json) out.println("reading " + all.getFirst().folder());
        if (!json && job == null && all.size() > 1)
            out.println("extracting the job main; add --job for one of: "
                    + all.stream()
                            .skip(1)
                            .map(JobBackup::name)
                            .map(Printable::printable)
                            .collect(Collectors.joining(", ")));
        for (String table : tables.isEmpty() ? extractor.names() : tables) {
            long lines = extractor.extract(table, folder);
            result.withObjectProperty("lines").put(table, lines);
            if (!json) out.println("extracted " + lines + " lines of " + Printable.printable(table));
        }
        if (json) out.println(result);
        out.flush();
        return CommandLine.ExitCode.OK;
    }
}
