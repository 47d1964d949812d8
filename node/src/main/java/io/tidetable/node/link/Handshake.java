package io.tidetable.node.link;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.net.transport.Address;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.upgrade.Release;
import java.security.SecureRandom;
import java.util.Optional;

/**
 * How a connection between nodes begins.
 *
 * <pre>
 * dialler                     listener
 * MAGIC, Opening      -->
 *                     <--     Answer
 *          TLS, if it is on
 * Hello               -->
 *                     <--     Welcome
 * {@link Segments}    <->     Segments
 * </pre>
 *
 * The first two messages are in the clear, so that the listener can pick the connection's thread before TLS starts, and
 * a mismatch gets a clear error. Later versions may only append to them.
 */
final class Handshake {
    static final int MAGIC = 0x54545031;
    /** In place of the listener's incarnation, for a discovery message. */
    static final long ANYONE = 0;

    static final long TIMEOUT_MILLIS = 5_000;

    static final Codec<Opening> OPENING = Codec.of(Opening.class);
    static final Codec<Answer> ANSWER = Codec.of(Answer.class);
    static final Codec<Hello> HELLO = Codec.of(Hello.class);
    static final Codec<Welcome> WELCOME = Codec.of(Welcome.class);
    private static final Codec<Statement> STATEMENT = Codec.of(Statement.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    record Opening(int wireVersion, boolean tls, TrafficClass trafficClass, long from, long to, byte[] nonce) {}

    /** @param incarnation the listener's, or {@link #ANYONE} while it is between two */
    record Answer(int wireVersion, boolean tls, long incarnation, byte[] nonce) {}

    /** @param received where in its bytes the listener is to go on */
    record Hello(Peer from, long received, byte[] proof) {}

    /** @param received where in its bytes the dialler is to go on */
    record Welcome(long received, byte[] proof) {}

    /** The port keeps whoever took over a dead node's address from passing a discovery message's proof on to a live node. */
    private record Statement(boolean byDialler, Opening opening, Answer answer, int port) {}

    private Handshake() {}

    /** What one side proves with the cluster's secret. */
    static byte[] statement(boolean byDialler, Opening opening, Answer answer, Address listener) {
        return STATEMENT.encode(new Statement(byDialler, opening, answer, listener.port()));
    }

    /** Why the two cannot talk, whichever incarnations they are. Only the newer of two releases knows whether they are neighbours. */
    static Optional<String> mismatch(Opening opening, Answer answer) {
        for (int protocol : new int[] {opening.wireVersion, answer.wireVersion})
            if (protocol < Release.OLDEST_PEER_PROTOCOL) return Optional.of(Release.mismatch(protocol));
        return opening.tls == answer.tls ? Optional.empty() : Optional.of("only one of the two nodes uses TLS");
    }

    static boolean reached(Opening opening, Answer answer) {
        return answer.incarnation != ANYONE && (opening.to == ANYONE || opening.to == answer.incarnation);
    }

    static byte[] nonce() {
        byte[] nonce = new byte[16];
        RANDOM.nextBytes(nonce);
        return nonce;
    }
}
