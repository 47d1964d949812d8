package io.tidetable.control;

import io.tidetable.control.raft.RatisHost;
import io.tidetable.control.seats.Seat;
import io.tidetable.core.port.DamageLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the control log's files while they are in use. A voter never reads them otherwise, until it has restarted. */
final class ControlScrub {
    private static final Logger LOG = LoggerFactory.getLogger(ControlScrub.class);

    /** Snapshots keep the files to a few tens of megabytes, so this is a megabyte a second or less. */
    private static final Duration PERIOD = Duration.ofSeconds(20);

    private final RatisHost host;
    private final SeatDriver seats;
    private final DamageLog damage;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private @Nullable Seat reported;

    ControlScrub(RatisHost host, SeatDriver seats, DamageLog damage) {
        this.host = host;
        this.seats = seats;
        this.damage = damage;
    }

    /** Returns once stopped. Voters that start together must not give up their seats together, so the pauses vary. */
    void run() throws InterruptedException {
        long millis = PERIOD.toMillis();
        while (!stopped.await(ThreadLocalRandom.current().nextLong(millis / 2, millis * 3 / 2), TimeUnit.MILLISECONDS))
            pass();
    }

    void stop() {
        stopped.countDown();
    }

    synchronized void pass() {
        try {
            if (host.ledgerDamaged()) {
                damage.found(
                        DamageLog.Kind.CONTROL_LOG,
                        "the control log's ledger can no longer be read, and is written anew");
                seats.ledgerDamaged();
            }
            host.damagedSeat().filter(seat -> !seat.equals(reported)).ifPresent(seat -> {
                reported = seat;
                damage.found(
                        DamageLog.Kind.CONTROL_LOG,
                        "this voter's copy of the control log can no longer be read, and is made anew");
                seats.seatDamaged(seat);
            });
        } catch (NoSuchFileException purged) {
            LOG.debug("a file went while the control log was verified", purged);
        } catch (IOException e) {
            LOG.warn("cannot verify the control log: {}", e.toString());
        }
    }
}
