package io.tidetable.core.spi.cluster;

import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;

/** The replicated log of decisions. It runs for the life of the process, across incarnations. */
public interface ControlLog {
    int VOTERS = 5;

    /** What a voter applies the log to, so that it can take snapshots. Called by one thread at a time. */
    interface Machine {
        void apply(byte[] record);

        byte[] snapshot();

        void restore(byte[] snapshot);

        /** An equal machine, which another thread may use. */
        Machine copy();

        /** The nodes that the log has retired. An older ledger did not keep their names. */
        Set<String> retired();
    }

    /** A log that its process must close. */
    interface Owned extends ControlLog, Closeable {}

    interface Listener {
        /** This node leads. The copy of the voter's machine holds every record committed so far. */
        void leading(Machine copy);

        /** The next committed record, whoever proposed it. Only while leading. */
        void committed(byte[] record);

        /** This node no longer leads, or a proposal's fate is unknown. {@link #leading} may follow at once. */
        void following();
    }

    /** Whether this is a development server's log. Its cluster has one node, and so keeps one copy of each partition. */
    default boolean hasOneNode() {
        return false;
    }

    /** The fewest nodes on which a new cluster starts. */
    default int leastFounders() {
        return VOTERS;
    }

    /** How many nodes keep each partition. */
    default int copies() {
        return hasOneNode() ? 1 : 3;
    }

    /** Replaces the listener, whose calls go through the executor. If this node leads, it is told so. */
    void listen(Listener listener, Executor executor);

    /** Never blocks. It is followed by the record's commit or by {@code following}. */
    void propose(byte[] record);

    /**
     * How long ago a majority of the voters last confirmed the lead that the listener knows of. No other node had been elected
     * by then. While a majority answers, that is about a tenth of a second at most. Empty before the first time. Never blocks.
     */
    OptionalLong unconfirmedNanos();

    /**
     * The controller works, so this node may lead for that much longer. Without such word its voter hands over by itself, as the
     * {@link LeadDeadline} says. Never blocks.
     */
    default void keepLead(Duration time) {}

    /** Hands leadership to another voter, if there is one. */
    default void resign() {
        resignFor(List.of());
    }

    /** The same, to one of these nodes if any of them is a voter that answers. */
    void resignFor(List<String> nodes);

    /** A hint that the node's process has ended. If it led, an election need not wait for its silence. Never blocks. */
    void gone(String node);

    /** A hint that pauses have lately been long, so this voter should bear a silent leader for that much longer than usual. */
    void extendLoyalty(Duration extra);

    /** The nodes that may vote, over whose failure domains the voters are spread. A voter that is not among them is replaced when one of them can take over. */
    void candidates(VoterCandidates nodes);

    /** The names of the voters, as last known. */
    List<String> voters();

    /**
     * Stops waiting for the machine of that name, for good. Needs no quorum.
     *
     * @param saved runs on any thread, once the name is on a disk and the nodes that answer have been told
     */
    void retire(String node, Runnable saved);

    /** The names that were retired through this node or another, whether or not the log has them yet. */
    List<String> retired();

    /** What the group is waiting for, in plain words; empty if nothing. Any thread. */
    String problem();
}
