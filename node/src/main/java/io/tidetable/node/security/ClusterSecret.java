package io.tidetable.node.security;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What makes a process one of this cluster's nodes. It never crosses the network: peers exchange proofs of it. */
public final class ClusterSecret {
    static final int BYTES = 32;
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    public ClusterSecret(byte[] secret) {
        key = new SecretKeySpec(secret, ALGORITHM);
    }

    public byte[] prove(byte[] statement) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac.doFinal(statement);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java runtime has " + ALGORITHM, e);
        }
    }

    public boolean accepts(byte[] statement, byte[] proof) {
        return MessageDigest.isEqual(prove(statement), proof);
    }

    /** The secret that the processes of one named job share, so that they take no other job's process for a peer. */
    public ClusterSecret ofJob(long number) {
        return new ClusterSecret(prove(("job " + number).getBytes(StandardCharsets.UTF_8)));
    }
}
