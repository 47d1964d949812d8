package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.OutputJson;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.storage.io.Presence;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.text.TextFile;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = {
            "Prints an output's committed records as JSON Lines, in the order of their epochs, until it is stopped.",
            "Records that were dropped before they were read give a line of their own, and the exit code 1."
        })
public final class FollowCommand extends OneTableCommand {
    private static final int PAGE_RECORDS = 20_000;
    private static final Duration WAIT = Duration.ofSeconds(5);

    @Parameters(paramLabel = "OUTPUT")
    private String output = "";

    @Option(names = "--from", paramLabel = "WHERE", description = "oldest, now or an epoch. Default: ${DEFAULT-VALUE}.")
    private String from = "oldest";

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Go on from the place in this file, if it exists, and keep it up to date."
                    + " After a crash, the last page may be printed again.")
    private @Nullable Path cursorFile;

    @Option(names = "--until-now", description = "End after the records of all that was acknowledged before the start.")
    private boolean untilNow;

    @Override
    public void run(Tidetable client) throws IOException {
        long last = untilNow ? client.session().sync() : Long.MAX_VALUE;
        OutputCursor cursor = cursorFile != null && Presence.exists(cursorFile)
                ? OutputCursor.parse(TextFile.read(cursorFile).strip())
                : Futures.await(OutputCursor.from(from, client.session()));
        // A run that is stopped before its first page would leave the next one to take a later "now".
        if (from.equals("now")) save(cursor);
        // System.out would swallow a failed write, and the cursor would pass records that nobody got.
        OutputStream out = new FileOutputStream(FileDescriptor.out);
        boolean missed = false;
        do {
            OutputPage page = read(client, cursor);
            out.write(OutputJson.lines(page, Long.MAX_VALUE));
            page.missed().ifPresent(gap -> remark("missed " + gap + ", which the output no longer keeps"));
            missed |= page.missed().isPresent();
            cursor = page.next();
            save(cursor);
            if (page.stale() && page.backlog() == 0) requireGiven(client);
        } while (cursor.completeEpoch() < last);
        if (missed) throw new IOException("some records were missed");
    }

    private void requireGiven(Tidetable client) throws IOException {
        if (OutputFields.isDropped(client.jobOf(table()).map().catalog(), output))
            throw new IOException("the job no longer has the output '" + output + "', so no more records will come");
    }

    private void save(OutputCursor cursor) throws IOException {
        if (cursorFile != null) PrivateFiles.write(cursorFile, (cursor + "\n").getBytes(StandardCharsets.US_ASCII));
    }

    /** A follower without an end outlasts an outage. Each try takes the client's whole timeout. */
    private OutputPage read(Tidetable client, OutputCursor cursor) {
        while (true) {
            try {
                return client.readOutput(output, cursor, PAGE_RECORDS, untilNow ? Duration.ZERO : WAIT);
            } catch (RefusedException e) {
                if (untilNow
                        || !Set.of(Refusal.UNAVAILABLE, Refusal.NOT_OWNER, Refusal.BUSY)
                                .contains(e.reason())) throw e;
                remark(e.getMessage() + "; trying again");
            }
        }
    }

    @Override
    protected String table() {
        return Outputs.PREFIX + output;
    }
}
