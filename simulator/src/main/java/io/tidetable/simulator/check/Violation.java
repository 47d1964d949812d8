package io.tidetable.simulator.check;

/** A broken promise. It ends the run. */
public final class Violation extends AssertionError {
    public Violation(String promise, String how) {
        super(promise + ": " + how);
    }
}
