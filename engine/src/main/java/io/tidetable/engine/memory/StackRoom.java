package io.tidetable.engine.memory;

/** A job that recurses may overflow the stack inside the engine. That must come before any books are half changed. */
public final class StackRoom {
    private StackRoom() {}

    /** @throws StackOverflowError unless that many small frames still fit */
    public static void require(int frames) {
        if (frames > 0) require(frames - 1);
    }
}
