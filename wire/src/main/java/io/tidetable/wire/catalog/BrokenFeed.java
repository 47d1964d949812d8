package io.tidetable.wire.catalog;

import io.tidetable.wire.Duty;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A change of an upstream would stop a feed of that output.
 *
 * @param effect a clause that names the follower
 */
public record BrokenFeed(String output, String effect) {
    /**
     * Why the change must be refused, unless the operator has named all of those feeds.
     *
     * @param command what the operator is to do again with flags, such as "deploy"
     */
    public static Optional<String> refusal(List<BrokenFeed> broken, Collection<Duty> named, String command) {
        List<BrokenFeed> unnamed = broken.stream()
                .filter(feed -> !named.contains(dutyOf(feed.output)))
                .toList();
        if (unnamed.isEmpty()) return Optional.empty();
        return Optional.of(unnamed.stream().map(BrokenFeed::effect).collect(Collectors.joining("; "))
                + ". Nothing has changed. To accept that, " + command + " with"
                + unnamed.stream()
                        .map(feed -> " --drop " + dutyOf(feed.output))
                        .distinct()
                        .collect(Collectors.joining()));
    }

    public static Duty dutyOf(String output) {
        return new Duty(Duty.Kind.FEED, output);
    }
}
