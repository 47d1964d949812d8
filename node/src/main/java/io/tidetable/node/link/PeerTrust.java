package io.tidetable.node.link;

import io.tidetable.node.security.ClusterSecret;
import io.tidetable.node.security.Tls;
import java.util.Optional;

/** How nodes know one another: always by the cluster's secret, and beyond loopback by certificates too. */
public record PeerTrust(ClusterSecret secret, Optional<Tls> tls) {}
