package io.tidetable.tools.text;

/** Makes users' text safe to show. */
public final class Printable {

    private Printable() {}

    /** Users' text, such that it cannot steer a terminal. */
    public static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }
}
