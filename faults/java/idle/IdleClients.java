import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.JsonText;
import io.tidetable.client.json.UpdateJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Java clients that do nothing until they are told to, so that their maps grow old. Arguments: COUNT, the nodes, and maybe an
 * authority. The first line of input is ACCOUNT:SECRET, or empty. Each further line is "CLIENT read KEY..." or "CLIENT update KEY ID
 * EDITS" for rows of viewers, and gets a line of JSON with the HTTP status that means the same.
 */
public final class IdleClients {
    public static void main(String[] arguments) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        String[] credentials = input.readLine().split(":", 2);
        ClientOptions options = ClientOptions.of(List.of(arguments[1].split(",")));
        if (arguments.length > 2) options = options.withTrustedAuthority(Path.of(arguments[2]));
        if (credentials.length > 1) options = options.withCredentials(credentials[0], credentials[1]);
        String account = credentials.length > 1 ? credentials[0] : "anonymous";

        List<Session> sessions = new ArrayList<>();
        while (sessions.size() < Integer.parseInt(arguments[0]))
            sessions.add(Tidetable.connect(options.withTimeout(Duration.ofMinutes(1)))
                    .session()
                    .withTimeout(Duration.ofSeconds(2))
                    .seeingUpdatesOf(account));
        System.out.println("ready");
        for (String line; (line = input.readLine()) != null; ) {
            String[] words = line.split(" ", 3);
            System.out.println(call(sessions.get(Integer.parseInt(words[0])), words[1], words[2]));
        }
        System.exit(0);
    }

    private static String call(Session session, String verb, String rest) {
        try {
            return "{\"status\":200,\"answer\":" + (verb.equals("read") ? read(session, rest) : update(session, rest)) + "}";
        } catch (RefusedException | OutcomeUnknownException e) {
            return "{\"status\":%d,\"answer\":{\"error\":%s}}"
                    .formatted(e instanceof RefusedException ? 503 : 504, new JsonText(256).string(e.getMessage()));
        }
    }

    private static String read(Session session, String keys) {
        MultiReadResult read = session.getAll(
                Stream.of(keys.split(" ")).map(key -> RowKey.of("viewers", key)).toList());
        String rows = read.rows().stream().map(row -> new JsonText(256).row(row).toString()).collect(Collectors.joining(","));
        return "{\"epoch\":%d,\"stale\":%b,\"rows\":[%s]}".formatted(read.epoch(), read.stale(), rows);
    }

    private static String update(Session session, String keyIdAndEdits) {
        String[] words = keyIdAndEdits.split(" ", 3);
        Saved saved = session.update(
                UpdateJson.parse(RowKey.of("viewers", words[0]), words[2].getBytes(UTF_8)).withKey(words[1]));
        return "{\"stamp\":%d,\"position\":%d}".formatted(saved.stamp(), saved.position());
    }
}
