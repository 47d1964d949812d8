package io.tidetable.consensus.voters;

/** One membership of the group. One process takes it once, under a random id; nobody ever resumes it. */
public record Voter(String node, String address, long id) {
    @Override
    public String toString() {
        return node + " (" + address + ")";
    }
}
