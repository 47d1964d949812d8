package io.tidetable.cli.data;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.cli.command.PlainNames;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.Where;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Progress;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Status;
import io.tidetable.wire.catalog.DroppedTables;
import io.tidetable.wire.jobs.JobStatus;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "table",
        description = "Shows the tables' sizes, and frees their rows, also at the memory limit.",
        subcommands = {TableCommand.ListTables.class, TableCommand.Delete.class, TableCommand.Drop.class})
public final class TableCommand {
    @Command(name = "list", description = "Shows each table's rows, and the bytes that they take at their owners.")
    static final class ListTables extends DataCommand {
        @Override
        public void run(Tidetable client) {
            var json = JsonObjects.object();
            var tables = json.putArray("tables");
            var text = new StringBuilder(String.format("%-16s %-40s %15s %19s", "job", "table", "rows", "bytes"));
            for (JobStatus job : jobsOf(client)) {
                if (!job.hasController()) {
                    remark("job " + job.name() + " is " + job.state() + ", so the sizes of its tables are unknown");
                    continue;
                }
                Status status = Futures.await(client.job(job.name()).status());
                if (status.partitions().recovering() > 0)
                    remark("partitions of job " + job.name() + " are recovering, so their rows may not be counted");
                for (Status.TableSize size : status.tables()) {
                    text.append(String.format(
                            Locale.ROOT,
                            "%n%-16s %-40s %,15d %,19d",
                            job.name(),
                            PlainNames.table(size.name()),
                            size.rows(),
                            size.bytes()));
                    tables.addObject()
                            .put("name", size.name())
                            .put("job", job.name())
                            .put("rows", size.rows())
                            .put("bytes", size.bytes());
                }
            }
            if (tables.isEmpty())
                throw new RefusedException(Refusal.UNAVAILABLE, "no controller knows the tables' sizes just now");
            report(text.toString(), json);
        }
    }

    @Command(name = "delete", description = "Deletes the rows that pass a filter. If it is interrupted, run it again.")
    static final class Delete extends OneTableCommand {
        @Parameters(paramLabel = "NAME")
        private String table = "";

        @Mixin
        private WhereOption where = new WhereOption();

        @Option(names = "--all", description = "Delete every row, in place of --where.")
        private boolean all;

        @Override
        protected String table() {
            return table;
        }

        @Override
        public void run(Tidetable client) {
            List<Where> tests = where.tests();
            if (tests.isEmpty() != all)
                throw RefusedException.invalid("give either --where, or --all to delete every row");
            long rows;
            try (Progress progress = Progress.ofRecords(table, Progress.UNKNOWN)) {
                rows = client.admin().deleteRows(table, tests, progress::add);
            }
            report(
                    "deleted " + rows + " rows",
                    JsonObjects.object().put("table", table).put("rows", rows));
        }
    }

    @Command(
            name = "drop",
            description =
                    "Deletes a table that the job no longer declares, with its rows. If it is interrupted, run it again.")
    static final class Drop extends OneJobCommand {
        @Parameters(paramLabel = "NAME")
        private String table = "";

        /** A run that was interrupted may have taken the name from its job already. */
        @Override
        protected Tidetable impliedJob(Tidetable main) {
            try {
                return main.jobOf(table);
            } catch (UnknownNameException unknown) {
                List<Tidetable> former = Stream.concat(
                                Stream.of(main),
                                main.map().jobs().jobs().stream().map(job -> main.job(job.name())))
                        .filter(job -> !DroppedTables.remainsOf(job.map().catalog(), table)
                                .isEmpty())
                        .toList();
                if (former.size() > 1)
                    throw RefusedException.invalid(
                            "several jobs have had a table '" + table + "': name one with --job");
                return former.stream().findAny().orElseThrow(() -> unknown);
            }
        }

        @Override
        public void run(Tidetable client) {
            long rows;
            try (Progress progress = Progress.ofRecords(table, Progress.UNKNOWN)) {
                rows = client.admin().dropTable(table, progress::add);
            }
            report(
                    "dropped " + table + ", with " + rows + " rows",
                    JsonObjects.object().put("table", table).put("rows", rows));
        }
    }
}
