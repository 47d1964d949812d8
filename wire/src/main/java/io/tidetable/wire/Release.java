package io.tidetable.wire;

/** The numbers of Tidetable's releases, as users see them. CHANGELOG.md has a section for each. */
public final class Release {
    public static final String CURRENT = "0.7.0";

    /** The release of {@link Format#OLDEST}. */
    public static final String OLDEST_CLIENT = "0.6.0";

    private Release() {}
}
