package io.tidetable.core.message;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.SnapshotPart;
import io.tidetable.wire.Reply;
import io.tidetable.wire.codec.Lossy;
import io.tidetable.wire.codec.Tag;
import java.util.Arrays;
import java.util.List;

/** Messages about a node's place in the cluster. */
public sealed interface ToMember extends FromController {
    /** A discovery message: where the controller was, as of that version of the state. */
    @Tag(0x1b29)
    record Invite(long version, String address) implements ToMember {}

    /** A discovery message: that incarnation is no longer a member. */
    @Tag(0xa427)
    record Removed(long incarnation) implements ToMember {}

    /** A discovery message: that node will never be admitted. */
    @Tag(0x4bbe)
    record Barred(long incarnation, String reason) implements ToMember {}

    /**
     * A committed record that took effect. The input of its commit, if it has one, travels as a {@link PackedInput}.
     *
     * @param inputAsOpened whether that input is left out, since the receiver has it from the epoch's opening
     */
    @Tag(0x89dc)
    record Decided(Proposal proposal, byte[] input, boolean inputAsOpened) implements ToMember {
        /** @param before the state of the proposal's base version */
        public static Decided of(Proposal proposal, ClusterState before) {
            return new Decided(proposal.withInput(List.of()), PackedInput.pack(proposal.input(), before), false);
        }

        /** For when the state of its base version is no longer at hand, so that the input cannot be packed. */
        public static Decided whole(Proposal proposal) {
            return new Decided(proposal, new byte[0], false);
        }

        /** For the owners that have prepared the epoch of that opening. */
        public Decided after(ToExecutor.Opening opening) {
            return Arrays.equals(input, opening.input()) ? new Decided(proposal, new byte[0], true) : this;
        }

        /** Undoes {@link #after}. */
        public Decided completedBy(byte[] openedInput) {
            return inputAsOpened ? new Decided(proposal, openedInput, false) : this;
        }

        public Proposal unpack(ClusterState before) {
            return input.length == 0 ? proposal : proposal.withInput(PackedInput.unpack(input, before));
        }
    }

    /**
     * R16: comes just before the record of a commit, and again whenever the moment is put off.
     *
     * @param version of the state after that record
     * @param atNanos when the epoch will be revealed at the earliest, on the controller's clock
     */
    @Tag(0x5e3b)
    record Reveal(long version, long atNanos) implements ToMember {}

    /** The parts of one version follow one another, in order. */
    @Tag(0xd471)
    record State(long version, SnapshotPart part) implements ToMember {}

    /**
     * The first three times are on the receiver's clock, and err on the early side.
     *
     * @param untilNanos when it must stop taking writes
     * @param closedTimestampNanos all input that reached the cluster before this is in {@code epoch}
     * @param freshNanos the same, counting the input that nodes fetch from outside
     * @param directoryVersion that of the last {@link SenderCopy}
     * @param spreadVersion R16: no node gives rows as current by an earlier version of the state
     * @param nearlySpreadVersion R16: no node that has a witness does
     * @param revealNanos when the epoch of that version is revealed, on the controller's clock
     */
    @Tag(0x5e3a)
    record Lease(
            long untilNanos,
            long epoch,
            long closedTimestampNanos,
            long freshNanos,
            long directoryVersion,
            long spreadVersion,
            long nearlySpreadVersion,
            long revealNanos,
            ClockReading clock)
            implements ToMember {}

    /** It is echoed on the thread on which it arrives. */
    @Tag(0x7c44)
    record Pulse() implements ToMember {}

    @Tag(0x7c45)
    record PulseEcho() implements ToMember {}

    /** R16: asks another member to be the sender's witness. One that cannot be does not answer. */
    @Tag(0x7c41)
    record AskToVouch(long askedNanos) implements ToMember {}

    /**
     * R16: once the receiver knows that version of the state, it has a witness until {@code lengthNanos} after it asked.
     *
     * @param askedNanos as in the request, on the receiver's clock
     */
    @Tag(0x7c42)
    record Vouch(long askedNanos, long version, long lengthNanos) implements ToMember {}

    /**
     * @param sentNanos the controller's clock as it sent this
     * @param leastOffsetNanos the receiver's clock is ahead of the controller's by this much at least
     */
    record ClockReading(long sentNanos, long leastOffsetNanos) {}

    /**
     * Tells a voter where the senders are, since it may be the next controller.
     *
     * @param whole whether it replaces the voter's copy. Otherwise it has the changes since the version before.
     */
    @Tag(0x5e7e)
    record SenderCopy(long version, boolean whole, List<Sender.Whereabouts> senders) implements ToMember {}

    /**
     * Tells a member how the cluster has lately been held up. A voter keeps it, since it may be the next controller.
     *
     * @param extraPatienceNanos for how much longer than usual a silence is to be borne
     * @param alert whether long silences recur, so that members are to feel each other's pulses
     */
    @Tag(0x41cc)
    record Hiccups(long extraPatienceNanos, boolean alert) implements ToMember {
        public static final Hiccups NONE = new Hiccups(0, false);
    }

    /** Tells a voter who is kept out and who has crashed, since it may be the next controller. All times count from its sending. */
    @Tag(0x6a12)
    record ProbationCopy(List<Sentence> sentences, List<Crashes> crashes) implements ToMember {}

    record Sentence(String node, long fromNanos, long untilNanos, int doublings, String reason) {}

    record Crashes(String node, int count, long lastNanos) {}

    /** The member has more than its share of the input, and is to send the producers of these streams to other nodes. */
    @Tag(0x73d1)
    record Shed(List<StreamId> streams) implements ToMember {}

    @Tag(0x2bde)
    record Answer(long ticket, @Lossy Reply reply) implements ToMember {}
}
