package io.tidetable.gateway.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import io.tidetable.gateway.pipeline.Login;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Accounts;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;

/** Decides from a request's headers who sent it, and keeps web pages out. */
final class Admission {
    private static final String BASIC = "Basic ";
    private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

    private final Accounts accounts;

    Admission(Accounts accounts) {
        this.accounts = accounts;
    }

    /**
     * A page can make the browser send requests, with the user's saved credentials or to a port that needs none. The
     * browser then says where they come from, in headers that the page cannot forge.
     *
     * @throws Failure if another site sent the request
     */
    void refuseOtherSites(HttpHeaders headers, Route route) {
        String host = headers.get(HttpHeaderNames.HOST);
        // A site can point its own name at this machine, and so be the same origin. It has no credentials, though.
        if (accounts.isOpen() && host != null && !cannotBeRebound(host))
            throw Failure.Kind.FORBIDDEN.because("this cluster needs no credentials, so it answers only to localhost or"
                    + " an IP address in the Host header");
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        boolean otherOrigin = origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host);
        String site = headers.get(FETCH_SITE);
        boolean otherSite = site != null && !site.equals("same-origin") && !site.equals("none");
        // Other sites may link to the dashboard, whose files hold no data.
        if (otherOrigin || (otherSite && !(route instanceof Route.Page)))
            throw Failure.Kind.FORBIDDEN.because("requests from other web pages are refused");
    }

    /** @throws Failure if the credentials are missing or wrong */
    Login logIn(HttpHeaders headers, Channel connection) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        if (authorization == null)
            return Login.check(accounts, "", "", connection)
                    .orElseThrow(() -> Failure.Kind.UNAUTHENTICATED.because(
                            "send an account and its secret by Basic authentication"));
        String[] parts = basic(authorization).split(":", 2);
        return Optional.of(parts)
                .filter(given -> given.length == 2)
                .flatMap(given -> Login.check(accounts, given[0], given[1], connection))
                .orElseThrow(() -> Failure.Kind.WRONG_CREDENTIALS.because("the account or its secret is wrong"));
    }

    private static String basic(String authorization) {
        try {
            if (!authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) throw new IllegalArgumentException();
            String encoded = authorization.substring(BASIC.length()).strip();
            return new String(Base64.getDecoder().decode(encoded), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException _) {
            throw Failure.Kind.UNAUTHENTICATED.because("the Authorization header is not Basic authentication");
        }
    }

    private static boolean cannotBeRebound(String host) {
        int port = host.lastIndexOf(':');
        String name = port > host.lastIndexOf(']') ? host.substring(0, port) : host;
        return NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name)
                || name.equalsIgnoreCase("localhost");
    }
}
