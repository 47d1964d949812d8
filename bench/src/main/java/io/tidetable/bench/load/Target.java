package io.tidetable.bench.load;

/** One row, by its key's number. */
public record Target(Side side, int number) {
    public String key() {
        return side.key(number);
    }

    @Override
    public String toString() {
        return side.table() + " " + key();
    }
}
