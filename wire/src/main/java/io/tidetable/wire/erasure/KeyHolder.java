package io.tidetable.wire.erasure;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import java.time.Instant;
import java.util.List;

/**
 * Something that still holds an erased key, and that an erasure must wait for because others were promised it. The control
 * log stores these, so none of them has the key or a hash by which it could be guessed.
 */
public sealed interface KeyHolder {
    /** Completes "the erasure waits for". */
    String describe();

    /**
     * The dead letters that a holder's records have become while the erasure was pending. They may be someone else's, so the
     * erasure waits for an operator to deal with them.
     *
     * @param afterEpoch the erasure's caller has been told of the letters up to this epoch
     * @param keys the first {@link #MOST} of those that have been found
     */
    record NewLetters(long afterEpoch, List<String> keys) {
        public static final int MOST = 20;

        public static NewLetters noneAfter(long epoch) {
            return new NewLetters(epoch, List.of());
        }

        public boolean any() {
            return !keys.isEmpty();
        }

        private String describe(String which) {
            return "new dead letters that %s, until they are deleted or resent: %s"
                    .formatted(which, String.join(", ", keys));
        }
    }

    /**
     * Records that name a key and wait for the watermark under another. Folding them may make the erased rows again.
     *
     * @param throughMillis the event time of the newest
     * @param round 1, and one more each time that the folded records have made others wait
     * @param namedRows how many rows the erasure has, as a check on a caller who gives them again
     * @param letters those that name a key. Resending one may make the erased rows again too.
     * @param upstreams the erasures that wait for such records in the jobs that this one follows
     * @param check none if an earlier release has recorded this
     */
    @Tag(0x51a1)
    record WaitingRecords(
            List<String> tables,
            long throughMillis,
            int round,
            int namedRows,
            NewLetters letters,
            @Since(Format.V7) List<UpstreamErasure> upstreams,
            @Since(Format.V9) List<RowsCheck> check)
            implements KeyHolder {
        /** As a client of an earlier release sees it. */
        public WaitingRecords unchecked() {
            return new WaitingRecords(tables, throughMillis, round, namedRows, letters, upstreams, List.of());
        }

        @Override
        public String describe() {
            if (letters.any()) return letters.describe("hold a key");
            if (tables.isEmpty()) return "what the waiting records of other jobs will feed to this one";
            return "records that wait in %s, until event time has passed %s"
                    .formatted(String.join(", ", tables), Instant.ofEpochMilli(throughMillis));
        }
    }

    /**
     * @param throughEpoch that of the newest record of this cluster that names a key, or 0
     * @param inherited the row keys of the last such chunk in each shard of a {@code Predecessor}
     * @param letters those of the output's records that its sink could not write, which are looked for once the records have gone
     */
    @Tag(0x51a2)
    record OutputRecords(String table, long throughEpoch, List<String> inherited, NewLetters letters)
            implements KeyHolder {
        @Override
        public String describe() {
            if (letters.any()) return letters.describe("are records of " + table + " that may hold a key");
            return "records of %s, until their time has passed and any sink has written them".formatted(table);
        }
    }

    /**
     * The ids of updates to the erased rows under their callers' own keys. Each is a hash of both keys, and stays for as long
     * as a retry is promised its first answer.
     *
     * @param throughEpoch they were all saved by this epoch
     * @param untilMillis the batch time until which some stay at least
     */
    @Tag(0x51a3)
    record RequestIds(long throughEpoch, long untilMillis) implements KeyHolder {
        @Override
        public String describe() {
            return "the request ids of recent updates under idempotency keys, until their key-lifetime has passed";
        }
    }

    /**
     * The same keys' erasure in a job that this one follows. While that is pending, a feed may bring the keys into this job's history again.
     *
     * @param number that erasure's, in its own job
     */
    @Tag(0x51a4)
    record UpstreamErasure(long job, String jobName, long number) implements KeyHolder {
        @Override
        public String describe() {
            return "the feeds from job " + jobName + ", until that job no longer holds the keys";
        }
    }
}
