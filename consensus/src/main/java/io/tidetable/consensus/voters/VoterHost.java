package io.tidetable.consensus.voters;

import java.io.IOException;
import java.util.List;

/** The disk and the Raft server, as the voter protocol sees them. What a method writes is durable when it returns. */
public interface VoterHost {
    /** @param damaged whether the ledger was there but unreadable */
    record Contents(Ledger ledger, boolean damaged, List<Holding> holdings) {}

    /**
     * The state of the running Raft server.
     *
     * @param led whether it leads, or has just heard from a leader
     * @param voterSet the newest configuration in its log
     * @param applied the newest stable configuration that it has applied
     * @param changing whether it has begun a change of configuration that is not finished
     */
    record Standing(boolean alive, boolean leading, boolean led, VoterSet voterSet, View applied, boolean changing) {
        public static final Standing NONE = new Standing(false, false, false, VoterSet.NONE, View.NONE, false);
    }

    Contents read() throws IOException;

    void save(Ledger ledger) throws IOException;

    void promise(long voter, View under) throws IOException;

    void drop(long voter) throws IOException;

    /** The state of a new cluster. */
    byte[] firstImage();

    /** The state after every entry of the holding's log, committed or not. */
    byte[] image(Holding holding) throws IOException;

    /** Starts a server as one of a new group's first voters. */
    void found(Voter self, View group, byte[] image) throws IOException;

    /** Starts an empty server, for the group's leader to fill. */
    void join(Voter self, View group) throws IOException;

    /** Stops the server, if one runs. It acknowledges nothing after this returns. */
    void leave();

    Standing standing();

    void reconfigure(List<Voter> voters);

    void resign();
}
