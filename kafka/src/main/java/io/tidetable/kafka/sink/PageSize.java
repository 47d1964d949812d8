package io.tidetable.kafka.sink;

import io.tidetable.client.OutputPage;
import java.time.Duration;

/**
 * How many records a sink puts into one transaction. One that outlasts Kafka's time limit is aborted, and would be again at
 * every try, so the size follows what the brokers have been seen to take.
 */
final class PageSize {
    static final int FIRST = 1024;

    /** Kafka allows a transaction 60 s by default, so one that took less than this may double. */
    private static final Duration SLOW = Duration.ofSeconds(15);

    private int records = FIRST;

    int records() {
        return records;
    }

    /** @param moreWaits whether records were left for the next page */
    void onWritten(int written, boolean moreWaits, Duration took) {
        if (took.compareTo(SLOW) > 0) records = Math.clamp(written / 2, 1, records);
        else if (moreWaits) records = Math.min(2 * records, OutputPage.MOST_RECORDS);
    }

    /** A single record gets through if anything does, and the size doubles from there. */
    void onFailed() {
        records = 1;
    }
}
