package io.tidetable.kafka.common;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;

/**
 * The schema registry of a source whose values are Avro or Protobuf, or JSON with a registered schema.
 *
 * @param urls of the registry's servers, with no slash at the end
 * @param login the setting that has the credentials, and those of the providers that may fill it in
 */
public record RegistrySettings(SchemaType type, List<String> urls, Map<String, String> login) {
    public static final String FORMAT = "format";
    public static final String PREFIX = "schema.registry.";
    public static final String URL = PREFIX + "url";

    private static final String USER_INFO = PREFIX + "basic.auth.user.info";

    /** Named as the registry names them. */
    public enum SchemaType {
        AVRO,
        PROTOBUF,
        JSON
    }

    /**
     * JSON needs no registry. Its settings are not checked here, because a stored job may have any: a wrong one shows in status.
     *
     * @throws IllegalArgumentException with the cause, and no secret
     */
    static Optional<RegistrySettings> parse(Map<String, String> settings) {
        String format = settings.getOrDefault(FORMAT, "json");
        if (format.equals("json"))
            return settings.containsKey(URL) ? Optional.of(of(format, settings)) : Optional.empty();
        SourceSettings.require(
                format.matches("avro|protobuf"), "format is json, avro or protobuf, not '" + format + "'");
        SourceSettings.require(settings.containsKey(URL), "format " + format + " needs " + URL);
        for (String name : settings.keySet())
            SourceSettings.require(
                    !(name.startsWith(PREFIX) || name.startsWith("basic.auth."))
                            || name.equals(URL)
                            || name.equals(USER_INFO),
                    "the registry's settings are " + URL + " and " + USER_INFO + ", not " + name);
        RegistrySettings registry = of(format, settings);
        SourceSettings.require(
                registry.urls.stream().allMatch(RegistrySettings::isServer),
                URL + " is one or more addresses such as https://registry:8081. Credentials go in " + USER_INFO);
        return Optional.of(registry);
    }

    private static RegistrySettings of(String format, Map<String, String> settings) {
        List<String> urls = Stream.of(settings.getOrDefault(URL, "").split(",", -1))
                .map(url -> url.strip().replaceAll("/+$", ""))
                .toList();
        Map<String, String> login = new HashMap<>(settings);
        login.keySet()
                .removeIf(name -> !name.equals(USER_INFO) && !name.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG));
        return new RegistrySettings(SchemaType.valueOf(format.toUpperCase(Locale.ROOT)), urls, login);
    }

    /** USER:PASSWORD, or empty. See {@link ConfigProviders#resolve}. */
    public String userInfo() {
        return login.containsKey(USER_INFO) ? ConfigProviders.resolve(login).getOrDefault(USER_INFO, "") : "";
    }

    public static boolean isServer(String url) {
        try {
            return url.matches("https?://[^@?#]+") && new URI(url).getAuthority() != null;
        } catch (URISyntaxException e) {
            return false;
        }
    }

    @Override
    public String toString() {
        return "the schema registry at " + String.join(",", urls).replaceAll("[^/,]*@", "");
    }
}
