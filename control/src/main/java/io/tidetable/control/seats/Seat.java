package io.tidetable.control.seats;

/** A place in the group. One process takes it once, under a random id; nobody ever resumes it. */
public record Seat(String node, String address, long id) {
    @Override
    public String toString() {
        return node + " (" + address + ")";
    }
}
