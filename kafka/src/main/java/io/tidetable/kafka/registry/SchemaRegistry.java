package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RegistrySettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A client of Confluent's schema registry API, which other registries offer too. Its calls block. */
record SchemaRegistry(RegistrySettings settings) {
    private static final int TIMEOUT_MILLIS = 3000;
    private static final int MAX_ANSWER_BYTES = 8 << 20;
    private static final int MAX_REFERENCES = 500;

    /** The one answer that speaks against the record. Any other failure may pass, as may a proxy's own 404. */
    private static final int SCHEMA_NOT_FOUND = 40403;

    /**
     * The texts of the schema and of all that it refers to. Each comes after those that it needs, so the schema's own is last.
     *
     * @throws RefusedException if the registry says that it has no such schema
     * @throws IllegalArgumentException if the schema is of no use to the source
     * @throws KafkaException if the registry does not say
     */
    List<String> texts(int id) {
        JsonNode schema = get("/schemas/ids/" + id);
        if (!schema.has("schema")) throw RefusedException.invalid(settings + " has no schema " + id);
        String type = schema.path("schemaType").asString(RegistrySettings.SchemaType.AVRO.name());
        if (!type.equals(settings.type().name()))
            throw new IllegalArgumentException("it is " + type + ", and the source's format is " + settings.type());
        List<String> texts = new ArrayList<>();
        collect(schema, new HashSet<>(), texts);
        return texts;
    }

    private void collect(JsonNode schema, Set<String> seen, List<String> texts) {
        for (JsonNode reference : schema.path("references")) {
            String subject = URLEncoder.encode(reference.path("subject").asString(""), UTF_8)
                    .replace("+", "%20");
            String path = "/subjects/" + subject + "/versions/"
                    + reference.path("version").asInt(0) + "?deleted=true";
            if (seen.size() > MAX_REFERENCES)
                throw new IllegalArgumentException("it refers to over " + MAX_REFERENCES + " others");
            if (seen.add(path)) collect(get(path), seen, texts);
        }
        texts.add(schema.path("schema").asString(""));
    }

    private JsonNode get(String path) {
        String why = "";
        for (String url : settings.urls()) {
            try {
                return get(URI.create(url + path));
            } catch (IOException | IllegalArgumentException e) {
                why = e.toString();
            }
        }
        throw new KafkaException(settings + " does not answer GET " + path + ": " + why);
    }

    private JsonNode get(URI uri) throws IOException {
        var http = (HttpURLConnection) uri.toURL().openConnection();
        http.setConnectTimeout(TIMEOUT_MILLIS);
        http.setReadTimeout(TIMEOUT_MILLIS);
        http.setInstanceFollowRedirects(false);
        http.setRequestProperty("Accept", "application/vnd.schemaregistry.v1+json, application/json");
        if (!settings.userInfo().isEmpty())
            http.setRequestProperty(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString(settings.userInfo().getBytes(UTF_8)));
        int status = http.getResponseCode();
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
