package io.tidetable.node.client;

import io.tidetable.gateway.access.Account;
import io.tidetable.wire.Refusal;

/** The verdict on a client's hello. */
sealed interface Greeting {
    record Welcomed(Account account) implements Greeting {}

    record TurnedAway(Refusal reason, String message) implements Greeting {}
}
