package io.tidetable.node.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** The names and IP addresses in a certificate. The JDK matches them only within a handshake. */
record CertifiedHosts(List<String> names) {
    static CertifiedHosts of(X509Certificate certificate) throws IOException {
        try {
            Collection<List<?>> typedNames = certificate.getSubjectAlternativeNames();
            return new CertifiedHosts(
                    typedNames == null
                            ? List.of()
                            : typedNames.stream()
                                    .map(typed -> String.valueOf(typed.get(1)))
                                    .toList());
        } catch (CertificateException e) {
            throw new IOException("the certificate's names are damaged: " + e.getMessage(), e);
        }
    }

    /** A wildcard stands for one label. */
    boolean cover(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        if (address != null)
            return names.stream()
                    .anyMatch(name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
        String wildcard = host.replaceFirst("^[^.]+\\.", "*.");
        return names.stream().anyMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard));
    }
}
