package io.tidetable.control.seats;

import java.io.IOException;
import java.util.List;

/** The disk and the Raft server, as the seat protocol sees them. What a method writes is durable when it returns. */
public interface SeatHost {
    /** @param damaged whether the ledger was there but unreadable */
    record Contents(Ledger ledger, boolean damaged, List<Holding> holdings) {}

    /**
     * The state of the running Raft server.
     *
     * @param led whether it leads, or has just heard from a leader
     * @param roster the newest configuration in its log
     * @param applied the newest stable configuration that it has applied
     * @param changing whether it has begun a change of configuration that is not finished
     */
    record Standing(boolean alive, boolean leading, boolean led, Roster roster, View applied, boolean changing) {
        public static final Standing NONE = new Standing(false, false, false, Roster.NONE, View.NONE, false);
    }

    Contents read() throws IOException;

    void save(Ledger ledger) throws IOException;

    void promise(long seat, View under) throws IOException;

    void drop(long seat) throws IOException;

    /** The state of a new cluster. */
    byte[] firstImage();

    /** The state after every entry of the holding's log, committed or not. */
    byte[] image(Holding holding) throws IOException;

    /** Starts a server as one of a new group's first voters. */
    void found(Seat self, View group, byte[] image) throws IOException;

    /** Starts an empty server, for the group's leader to fill. */
    void join(Seat self, View group) throws IOException;

    /** Stops the server, if one runs. It acknowledges nothing after this returns. */
    void leave();

    Standing standing();

    void reconfigure(List<Seat> seats);

    void resign();
}
