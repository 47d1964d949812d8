package io.tidetable.client;

/** An account and its secret. */
public record Credentials(String account, String secret) {
    /** For a cluster on loopback, which asks for none. */
    public static final Credentials NONE = new Credentials("", "");

    @Override
    public String toString() {
        return "account '" + account + "'";
    }
}
