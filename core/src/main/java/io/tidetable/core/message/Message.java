package io.tidetable.core.message;

/** What nodes say to one another. */
public sealed interface Message {
    /** Tells an incarnation that it is no longer a member. */
    record Expelled(long incarnation) implements Message {}
}
