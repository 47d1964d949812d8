package io.tidetable.node.port;

import io.tidetable.net.auth.Accounts;
import io.tidetable.node.security.Tls;
import java.util.Optional;

/** What holds for a node's clients through all its incarnations. */
public record ClientPolicy(Accounts accounts, Optional<Tls> tls, ClientLimits limits, RequestMeters meters) {}
