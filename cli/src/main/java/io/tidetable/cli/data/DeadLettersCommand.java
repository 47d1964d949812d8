package io.tidetable.cli.data;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.deadletter.DeadLetter;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "dead-letters",
        description = "Records that could not be processed.",
        subcommands = {DeadLettersCommand.ListLetters.class, ResendCommand.class})
public final class DeadLettersCommand {
    @Command(name = "list", description = "Shows the newest dead letters with their cause.")
    static final class ListLetters extends OneJobCommand {
        private record Listing(TreeSet<DeadLetter> newest, long total) {}

        @Option(names = "--stage", paramLabel = "NAME", description = "Only those of this stage.")
        private @Nullable String stage;

        @Option(names = "--limit", paramLabel = "N", description = "How many to show. Default: ${DEFAULT-VALUE}.")
        private int limit = 100;

        @Override
        public void run(Tidetable client) {
            Listing listing = client.withSnapshot(this::list);
            TreeSet<DeadLetter> newest = listing.newest;
            long total = listing.total;
            var json = JsonObjects.object().put("total", total);
            var letters = json.putArray("letters");
            StringBuilder text = new StringBuilder();
            for (DeadLetter letter : newest) {
                var shown = letter.toJson(client);
                letters.add(shown);
                text.append(Printable.printable(letter.key() + "  "
                                + shown.get("time").asString() + "  " + letter.stage() + ": " + letter.cause()))
                        .append("\n    ")
                        .append(Printable.printable(shown.objectNode()
                                .setAll(shown)
                                .retain("record", "record_base64")
                                .toString()))
                        .append('\n');
            }
            report(
                    text
                            + (total + " dead letters")
                            + (newest.size() < total ? ", of which the newest " + newest.size() + " are shown" : ""),
                    json);
        }

        private Listing list(Snapshot snapshot) {
            TreeSet<DeadLetter> newest = new TreeSet<>(DeadLetter.OLDEST_FIRST);
            LongAdder total = new LongAdder();
            DeadLetter.scan(snapshot, stage, letter -> {
                total.increment();
                newest.add(letter);
                if (newest.size() > limit) newest.pollFirst();
            });
            return new Listing(newest, total.sum());
        }
    }
}
