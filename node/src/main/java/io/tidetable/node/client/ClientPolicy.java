package io.tidetable.node.client;

import io.tidetable.gateway.access.Accounts;
import io.tidetable.node.security.Tls;
import java.util.Optional;

/** What holds for a node's clients through all its incarnations. */
public record ClientPolicy(Accounts accounts, Optional<Tls> tls, ClientLimits limits, RequestMeters meters) {}
