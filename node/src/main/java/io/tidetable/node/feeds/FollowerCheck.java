package io.tidetable.node.feeds;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.BrokenFeed;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.jobs.Feeds;
import java.util.List;
import java.util.stream.Stream;

/** Keeps an upstream's next version from stopping another job's feed, unless the operator has named that feed. */
final class FollowerCheck {
    private final Catalog running;
    private final Catalog next;

    private FollowerCheck(Catalog running, Catalog next) {
        this.running = running;
        this.next = next;
    }

    /**
     * Blocks, but only if the version changes what an output gives.
     *
     * @throws IllegalArgumentException with the refusal
     */
    static void require(NextVersion version, ClientOptions cluster) {
        if (version.previous().isEmpty()) return;
        var check = new FollowerCheck(version.previous().get(), version.catalog());
        List<String> changed = check.running.outputNames().stream()
                .filter(output -> check.changes(output) && !version.dropped().contains(BrokenFeed.dutyOf(output)))
                .toList();
        if (changed.isEmpty()) return;
        String command = version.kind() == NextVersion.Kind.ROLLBACK ? "roll back" : "deploy";
        BrokenFeed.refusal(check.brokenFeeds(changed, cluster), version.dropped(), command)
                .ifPresent(refusal -> {
                    throw new IllegalArgumentException(refusal);
                });
    }

    private boolean changes(String output) {
        return !OutputFields.given(next, output).containsAll(OutputFields.given(running, output))
                || (publishes(running, output) && !publishes(next, output));
    }

    private static boolean publishes(Catalog catalog, String output) {
        return catalog.feeds().published().stream()
                .anyMatch(table -> Feeds.outputOf(table.table()).equals(output));
    }

    private List<BrokenFeed> brokenFeeds(List<String> outputs, ClientOptions cluster) {
        try (Tidetable main = Tidetable.connect(cluster)) {
            return outputs.stream()
                    .flatMap(output -> main
                            .map()
                            .jobs()
                            .followersOf(output, main.map().catalog().names())
                            .stream()
                            .flatMap(follower -> brokenIn(follower, output, main)))
                    .toList();
        } catch (TidetableException e) {
            return outputs.stream()
                    .map(output -> new BrokenFeed(
                            output,
                            "a feed of '" + output + "' might stop, and the list of jobs cannot be read: "
                                    + e.getMessage()))
                    .toList();
        }
    }

    private Stream<BrokenFeed> brokenIn(String job, String output, Tidetable main) {
        Catalog follower;
        try {
            follower = main.job(job).map().catalog();
        } catch (TidetableException _) {
            return Stream.of(new BrokenFeed(
                    output, "job '" + job + "' does not answer, and its feed of '" + output + "' might stop"));
        }
        return follower.feeds().followed().stream()
                .filter(feed -> feed.output().equals(output)
                        && FeedFit.problem(feed, running, follower).isEmpty())
                .flatMap(feed -> FeedFit.problem(feed, next, follower).stream()
                        .map(why -> new BrokenFeed(
                                output, "in job '" + job + "', " + feed.describe() + " would stop: " + why)));
    }
}
