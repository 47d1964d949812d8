package io.tidetable.net.auth;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/** A caller whose credentials have been checked. */
public record Account(String name, Set<Right> rights) {
    /** A caller without credentials, on a cluster that is open on loopback. Deploying runs code, so it is no admin. */
    public static final Account ANONYMOUS = new Account("anonymous", Set.of(Right.READ, Right.UPDATE, Right.INGEST));

    /** The nodes themselves, which send in what they read from Kafka and read outputs for it. No account in a file can have this name. */
    public static final Account SOURCES = new Account("(sources)", Set.of(Right.INGEST, Right.READ));

    /** The controller's node, which finishes pending erasures. No account in a file can have this name. */
    public static final Account ERASURES = new Account("(erasures)", Set.of(Right.READ, Right.UPDATE, Right.ADMIN));

    public Account {
        // Each request asks it, and an enum set answers with one bit.
        rights = Collections.unmodifiableSet(rights.isEmpty() ? EnumSet.noneOf(Right.class) : EnumSet.copyOf(rights));
    }

    public boolean may(Right right) {
        return rights.contains(right);
    }

    /** The message for refusing this account. */
    public String lacks(Right right) {
        return "account '" + name + "' lacks the " + right.label() + " right";
    }
}
