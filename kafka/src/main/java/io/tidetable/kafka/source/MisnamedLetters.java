package io.tidetable.kafka.source;

import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.ResendStream;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a problem for as long as the dead letters hold a record of this node's partitions that the {@link NameRule} has refused.
 * The letters themselves are the only state. It searches them when reading starts, when a reader has made one and after a resend, and then only
 * watches the letter that it found.
 */
final class MisnamedLetters implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(MisnamedLetters.class);
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration RESEND_PAUSE = Duration.ofSeconds(5);
    private static final String CAUSE = "cause";

    private record Letter(RowKey key, String cause) {}

    private final Tidetable cluster;
    private final Query query;
    private final Set<String> places;
    private final AtomicBoolean searchIsDue = new AtomicBoolean(true);
    private volatile @Nullable Letter found;
    private volatile boolean stopped;
    private long resendOffset;
    private long resendCheckNanos = System.nanoTime();

    MisnamedLetters(Tidetable cluster, SourceSettings settings, Collection<TopicPartition> partitions) {
        this.cluster = cluster;
        query = Query.of(Catalog.DEAD_LETTERS)
                .where("source:" + Catalog.UNDECODED_PREFIX + settings.source().name())
                .fields(CAUSE)
                .limit(Listing.MOST_ROWS)
                .sync();
        places = partitions.stream()
                .map(partition -> RecordDecoder.placeOf(partition.topic(), partition.partition()))
                .collect(Collectors.toSet());
    }

    /** Call when a batch with such a letter may have committed. Any thread. */
    void onLetter() {
        searchIsDue.set(true);
    }

    /** Any thread. */
    Optional<String> problem() {
        return Optional.ofNullable(found)
                .map(letter ->
                        "records wait as dead letters until you resend or delete them. One is from " + letter.cause);
    }

    void stop() {
        stopped = true;
    }

    @Override
    public void run() {
        try {
            while (!stopped) {
                followResends();
                check();
                Thread.sleep(PAUSE);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A resend decodes in the command, so no reader hears of the letters that it makes. */
    private void followResends() {
        if (System.nanoTime() - resendCheckNanos < 0) return;
        resendCheckNanos = System.nanoTime() + RESEND_PAUSE.toNanos();
        try {
            long offset = Futures.await(cluster.position(Catalog.LETTER_SOURCE, ResendStream.NAME));
            if (offset != resendOffset) searchIsDue.set(true);
            resendOffset = offset;
        } catch (TidetableException e) {
            LOG.debug("cannot tell whether dead letters have been resent", e);
        }
    }

    private void check() {
        Letter last = found;
        if (!searchIsDue.getAndSet(false) && last == null) return;
        try {
            Session session = cluster.session();
            if (last == null || session.get(last.key, List.of(CAUSE)).row() == null) found = search(session);
        } catch (TidetableException e) {
            searchIsDue.set(true);
            LOG.debug("cannot search the dead letters", e);
        }
    }

    private @Nullable Letter search(Session session) {
        long cursor = Listing.NO_CURSOR;
        do {
            Listing page = session.query(query.after(cursor));
            for (Listing.Entry entry : page.rows()) {
                String cause = entry.row().getString(CAUSE);
                if (cause.contains(NameRule.MISNAMED) && places.stream().anyMatch(cause::startsWith))
                    return new Letter(new RowKey(Catalog.DEAD_LETTERS, entry.key()), cause);
            }
            cursor = page.cursor();
        } while (cursor != Listing.NO_CURSOR);
        return null;
    }
}
