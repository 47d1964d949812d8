package io.tidetable.core;

/** One group of a member's duties. It is built from the roles that it depends on, and follows each change after them. */
interface Role {
    /** Brings it in line with the control state, and with whatever the workers have finished. It may be called at any time. */
    void reconcile();

    /** For what falls due with time alone. It is called ten times a second. */
    void beat();
}
