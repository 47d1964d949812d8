package io.tidetable.consensus;

import io.tidetable.consensus.raft.RatisHost;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.core.spi.storage.DamageLog;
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
    private final VoterDriver voters;
    private final DamageLog damage;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private @Nullable Voter reported;

    ControlScrub(RatisHost host, VoterDriver voters, DamageLog damage) {
        this.host = host;
        this.voters = voters;
        this.damage = damage;
    }

    /** Returns once stopped. Voters that start together must not stop being voters together, so the pauses vary. */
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
                voters.ledgerDamaged();
            }
            host.damagedVoter().filter(voter -> !voter.equals(reported)).ifPresent(voter -> {
                reported = voter;
                damage.found(
                        DamageLog.Kind.CONTROL_LOG,
                        "this voter's copy of the control log can no longer be read, and is made anew");
                voters.voterDamaged(voter);
            });
        } catch (NoSuchFileException purged) {
            LOG.debug("a file went while the control log was verified", purged);
        } catch (IOException e) {
            LOG.warn("cannot verify the control log: {}", e.toString());
        }
    }
}
