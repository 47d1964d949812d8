package io.tidetable.node.port;

import io.tidetable.net.auth.Account;
import io.tidetable.wire.Refusal;

/** The verdict on a client's hello. */
sealed interface Greeting {
    record Welcomed(Account account) implements Greeting {}

    record TurnedAway(Refusal reason, String message) implements Greeting {}
}
