package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RegistrySettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A client of Confluent's schema registry API, which other registries offer too. Its calls block. One thread. */
public final class SchemaRegistry {
    /** The registry has answered, and does not accept the credentials. */
    @SuppressWarnings("serial")
    private static final class LoginRefused extends IOException {
        private final int status;

        LoginRefused(int status) {
            this.status = status;
        }
    }

    private static final int TIMEOUT_MILLIS = 3000;
    private static final int MAX_ANSWER_BYTES = 8 << 20;
    private static final int MAX_REFERENCES = 500;

    /** The one answer that speaks against the record. Any other failure may pass, as may a proxy's own 404. */
    private static final int SCHEMA_NOT_FOUND = 40403;

    /** A server hears of a new schema a moment after the producer has been given its id. */
    private static final Duration NEWS_DELAY = Duration.ofSeconds(1);

    /** After a wait in vain, there is none for this long. A run of records with false ids would stop the reading otherwise. */
    private static final Duration BETWEEN_WAITS = Duration.ofSeconds(10);

    private final RegistrySettings settings;
    private long mayWaitNanos = System.nanoTime();

    public SchemaRegistry(RegistrySettings settings) {
        this.settings = settings;
    }

    RegistrySettings settings() {
        return settings;
    }

    /**
     * Returns if the registry answers a question about some schema, be that known or not.
     *
     * @throws AuthenticationException if it refuses the credentials
     * @throws AuthorizationException if it gives the account no rights
     * @throws KafkaException if it does not say
     */
    public void requireLogin() {
        try {
            var _ = askEach("/schemas/ids/1");
        } catch (AuthorizationException e) {
            // The account may lack only the right to that schema's subject. Any account may list the subjects that it
            // has.
            var _ = askEach("/subjects");
        }
    }

    /**
     * The texts of the schema and of all that it refers to. Each comes after those that it needs, so the schema's own is last.
     * A name comes once for each of its versions that is referred to.
     *
     * @throws RefusedException if the registry says that it has no such schema
     * @throws IllegalArgumentException if the schema is of no use to the source
     * @throws KafkaException if the registry does not say
     */
    List<SchemaText> texts(SchemaId id) {
        JsonNode schema = get(id.path(), "schema " + id);
        String type = schema.path("schemaType").asString(RegistrySettings.SchemaType.AVRO.name());
        if (!type.equals(settings.type().name()))
            throw new IllegalArgumentException("it is " + type + ", and the source's format is " + settings.type());
        List<SchemaText> texts = new ArrayList<>();
        collect("", schema, new HashSet<>(), texts);
        return texts;
    }

    private void collect(String name, JsonNode schema, Set<String> seen, List<SchemaText> texts) {
        for (JsonNode reference : schema.path("references")) {
            String subject = URLEncoder.encode(reference.path("subject").asString(""), UTF_8)
                    .replace("+", "%20");
            String path = "/subjects/" + subject + "/versions/"
                    + reference.path("version").asInt(0) + "?deleted=true";
            if (seen.size() > MAX_REFERENCES)
                throw new IllegalArgumentException("it refers to over " + MAX_REFERENCES + " others");
            String referred = reference.path("name").asString(path);
            if (seen.add(referred + path)) collect(referred, get(path, "schema at " + path), seen, texts);
        }
        texts.add(new SchemaText(name, schema.path("schema").asString("")));
    }

    private JsonNode get(String path, String what) {
        Optional<JsonNode> found = askEach(path);
        if (found.isEmpty() && System.nanoTime() - mayWaitNanos >= 0) {
            try {
                Thread.sleep(NEWS_DELAY);
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
            found = askEach(path);
            if (found.isEmpty()) mayWaitNanos = System.nanoTime() + BETWEEN_WAITS.toNanos();
        }
        return found.orElseThrow(() -> RefusedException.invalid(settings + " has no " + what));
    }

    /** Empty if every server says that it has no such schema. One that is silent may be the only one that has heard of it. */
    private Optional<JsonNode> askEach(String path) {
        String userInfo = settings.userInfo();
        int lacking = 0;
        int refusal = 0;
        String why = "";
        for (String url : settings.urls()) {
            try {
                JsonNode answer = ask(url, path, userInfo);
                if (answer.has("schema")) return Optional.of(answer);
                lacking++;
            } catch (LoginRefused e) {
                refusal = e.status;
            } catch (IOException | IllegalArgumentException e) {
                why = e.toString();
            }
        }
        if (lacking == settings.urls().size()) return Optional.empty();
        if (refusal == HttpURLConnection.HTTP_UNAUTHORIZED)
            throw new AuthenticationException(settings + " refuses the credentials, with status 401");
        if (refusal != 0)
            throw new AuthorizationException(
                    settings + " refuses the credentials for GET " + path + ", with status 403");
        if (lacking > 0) why += ". Its other servers lack that schema, but may be behind";
        throw new KafkaException(settings + " does not answer GET " + path + ": " + why);
    }

    private static JsonNode ask(String url, String path, String userInfo) throws IOException {
        if (!RegistrySettings.isServer(url)) throw new IOException("the address is not like https://registry:8081");
        var http = (HttpURLConnection) URI.create(url + path).toURL().openConnection();
        http.setConnectTimeout(TIMEOUT_MILLIS);
        http.setReadTimeout(TIMEOUT_MILLIS);
        http.setInstanceFollowRedirects(false);
        http.setRequestProperty("Accept", "application/vnd.schemaregistry.v1+json, application/json");
        if (!userInfo.isEmpty())
            http.setRequestProperty(
                    "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
        int status = http.getResponseCode();
        if (status == HttpURLConnection.HTTP_UNAUTHORIZED || status == HttpURLConnection.HTTP_FORBIDDEN)
            throw new LoginRefused(status);
        try (InputStream body = status == HttpURLConnection.HTTP_OK ? http.getInputStream() : http.getErrorStream()) {
            JsonNode answer =
                    JsonMapper.shared().readTree(body == null ? new byte[0] : body.readNBytes(MAX_ANSWER_BYTES));
            if (answer.has("schema") || answer.path("error_code").asInt(0) == SCHEMA_NOT_FOUND) return answer;
            throw new IOException("status " + status + " and no schema");
        } catch (JacksonException e) {
            throw new IOException("status " + status + " and no JSON", e);
        }
    }
}
