package io.tidetable.wire.jobs;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import java.util.Optional;

/**
 * How far a {@link Feed} has got. It is its stream's state, so it commits with the records.
 *
 * @param origin what the records are counted in. A feed whose origin has changed has missed records.
 * @param cursor in the upstream's output; empty while a copy is being loaded from a snapshot, or a restore has records left to send
 * @param whole whether the follower has whole upstream epochs. While it has not, it takes no other input and its reads are stale.
 * @param restored how far the feed has got since its job was restored or resumed. For an output, it counts the backup's unfed records
 *     that have been sent. For a copy, it is the {@link Feeds#resumption} after which the copy has last caught up.
 * @param replaces while a copy is being loaded: the {@link #loadedSince} from before
 * @param unstarted whether the feed has yet to take its first record. It starts at the oldest, and the cursor is where it was deployed.
 * @param relief whether the copy is being loaded to free its job's memory
 */
public record FeedPosition(
        Origin origin,
        String cursor,
        boolean whole,
        long restored,
        @Since(Format.V7) int replaces,
        @Since(Format.V7) boolean unstarted,
        @Since(Format.V8) Relief relief) {
    private static final StoredCodec<FeedPosition> CODEC = StoredCodec.of(FeedPosition.class);

    /** A full job takes no events, and so no deletes of a copy. If the table has fewer rows by now, the copy is loaded past the limit. */
    public enum Relief {
        NONE,
        /** The batch has only deletes, so it needs no room at all. */
        DELETING,
        /** The load goes on for as long as the job has room for updates. */
        WRITING
    }

    /**
     * @param cluster the upstream job's id. A restore gives the job a new one.
     * @param publishedSince for a copy, {@link Feeds.Published#since}
     * @param followedSince the {@link Feed#since} of the feed that packed the last batch. Release 0.7.0 gave an output's feed 0.
     */
    public record Origin(long cluster, int publishedSince, int followedSince) {
        public static Origin ofOutput(long cluster, Feed feed) {
            return new Origin(cluster, 0, feed.since());
        }

        /** Empty if the job with that id and those feeds does not publish the table. */
        public static Optional<Origin> ofCopy(long cluster, Feeds upstream, Feed feed) {
            return upstream.publication(feed.upstream())
                    .map(published -> new Origin(cluster, published.since(), feed.since()));
        }

        /** Whether the feed can go on from a position with that origin. An output's records are packed anew for other fields, but a copy must be loaded again. */
        public boolean continues(Origin earlier, Feed feed) {
            return feed.fillsCopy() ? equals(earlier) : cluster == earlier.cluster;
        }
    }

    public FeedPosition(Origin origin, String cursor, boolean whole) {
        this(origin, cursor, whole, 0);
    }

    public FeedPosition(Origin origin, String cursor, boolean whole, long restored) {
        this(origin, cursor, whole, restored, 0, false, Relief.NONE);
    }

    /** That of a copy which is being loaded from a snapshot. */
    public static FeedPosition loading(Origin origin, Optional<FeedPosition> before) {
        return new FeedPosition(
                origin,
                "",
                false,
                0,
                before.map(FeedPosition::loadedSince).orElse(origin.followedSince),
                false,
                Relief.NONE);
    }

    public static FeedPosition unstarted(Origin origin, String cursor) {
        return new FeedPosition(origin, cursor, true, 0, 0, true, Relief.NONE);
    }

    /** The {@link Feed#since} of the feed whose fields all rows of the copy have. */
    public int loadedSince() {
        return replaces > 0 ? replaces : origin.followedSince;
    }

    /** Empty for a feed that has not started. An admin's batch can set any state, and a copy is then loaded anew. */
    public static Optional<FeedPosition> of(byte[] state) {
        try {
            return state.length == 0 ? Optional.empty() : Optional.of(CODEC.decode(state));
        } catch (MalformedException e) {
            return Optional.of(new FeedPosition(new Origin(0, 0, 0), "", false));
        }
    }

    /** Whether a feed in that state has whole upstream epochs. A copy must have been loaded with the fields that it now has. */
    public static boolean isWhole(Feed feed, byte[] state) {
        return of(state).map(at -> at.isWholeFor(feed)).orElse(!feed.fillsCopy());
    }

    /** Whether a feed in that state keeps its job's gate closed. */
    public static boolean holdsGate(Feed feed, byte[] state, Feeds ofJob) {
        return feed.fillsCopy()
                ? of(state).filter(at -> at.isLevel(feed, ofJob)).isEmpty()
                : !isWhole(feed, state);
    }

    public boolean isWholeFor(Feed feed) {
        return whole && (!feed.fillsCopy() || origin.followedSince == feed.since());
    }

    /** Whether that feed's copy has caught up with its table since the job was last resumed or restored. */
    public boolean isLevel(Feed copy, Feeds ofJob) {
        return isWholeFor(copy) && restored == ofJob.resumption();
    }

    /** This position of a copy, which has caught up. */
    public FeedPosition level(Feeds ofJob) {
        return new FeedPosition(origin, cursor, whole, ofJob.resumption());
    }

    public FeedPosition with(Relief other) {
        return new FeedPosition(origin, cursor, whole, restored, replaces, unstarted, other);
    }

    public static Relief reliefOf(byte[] state) {
        return of(state).map(FeedPosition::relief).orElse(Relief.NONE);
    }

    public FeedPosition movedTo(String nextCursor, boolean endsEpoch) {
        return new FeedPosition(origin, nextCursor, endsEpoch, restored);
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }
}
