package io.tidetable.node.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** The {@link Identity} that all of a process's TLS contexts use for new connections. Open connections keep theirs. Any thread. */
public final class LiveIdentity {
    /** A handshake asks for the alias, the key and the chain in turn, so it may need the identity that was just replaced. */
    private record InUse(int number, Identity identity, Identity replaced, X509ExtendedTrustManager trust) {
        Identity named(String alias) {
            return alias.equals(Integer.toString(number)) ? identity : replaced;
        }
    }

    private volatile InUse inUse;

    public LiveIdentity(Identity first) {
        inUse = new InUse(0, first, first, first.trust());
    }

    public Identity get() {
        return inUse.identity;
    }

    synchronized void replace(Identity next) {
        inUse = new InUse(inUse.number + 1, next, inUse.identity, next.trust());
    }

    public SSLContext context() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {keys()}, new TrustManager[] {trust()}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java runtime has TLS", e);
        }
    }

    KeyManager keys() {
        return new Keys();
    }

    TrustManager trust() {
        return new Trust();
    }

    private final class Keys extends X509ExtendedKeyManager {
        private @Nullable String aliasFor(String... keyTypes) {
            InUse now = inUse;
            return Arrays.asList(keyTypes).contains(now.identity.key().getAlgorithm())
                    ? Integer.toString(now.number)
                    : null;
        }

        @Override
        public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
            return aliasFor(keyTypes);
        }

        @Override
        public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
            return aliasFor(keyType);
        }

        @Override
        public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
            return aliasFor(keyTypes);
        }

        @Override
        public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
            return aliasFor(keyType);
        }

        @Override
        public String[] getClientAliases(String keyType, Principal[] issuers) {
            return getServerAliases(keyType, issuers);
        }

        @Override
        public String[] getServerAliases(String keyType, Principal[] issuers) {
            String alias = aliasFor(keyType);
            return alias == null ? new String[0] : new String[] {alias};
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return inUse.named(alias).chain().toArray(X509Certificate[]::new);
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return inUse.named(alias).key();
        }
    }

    private final class Trust extends X509ExtendedTrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            inUse.trust.checkClientTrusted(chain, type, socket);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            inUse.trust.checkServerTrusted(chain, type, socket);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            inUse.trust.checkClientTrusted(chain, type, engine);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            inUse.trust.checkServerTrusted(chain, type, engine);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            inUse.trust.checkClientTrusted(chain, type);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            inUse.trust.checkServerTrusted(chain, type);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return inUse.trust.getAcceptedIssuers();
        }
    }
}
