package io.tidetable.backup.store;

import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Carries the S3 client's requests. That client's own transport would wait for ever on an upload that stalls, would not try again
 * after a download that is cut off, and would follow a redirect to any address.
 */
final class TimedHttp implements com.github.davidmoten.aws.lw.client.HttpClient {
    private static final Duration WHOLE_REQUEST = Duration.ofMinutes(1);
    private static final Set<String> SET_BY_THE_JDK = Set.of("host", "content-length");
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .connectTimeout(Duration.ofSeconds(5))
            .build();

    @Override
    public ResponseInputStream request(
            URL url,
            String method,
            Map<String, String> headers,
            byte @Nullable [] body,
            int connectMillis,
            int readMillis)
            throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url.toString()))
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach((name, value) -> {
            if (!SET_BY_THE_JDK.contains(name.toLowerCase(Locale.ROOT))) request.header(name, value);
        });
        var answer = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> response = answer.get(WHOLE_REQUEST.toMillis(), TimeUnit.MILLISECONDS);
            // S3 reports a stalled upload with a status that otherwise means a wrong request, which is not tried again.
            if (response.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST
                    && new String(response.body(), StandardCharsets.UTF_8).contains("<Code>RequestTimeout</Code>"))
                throw new IOException("the store gave up waiting for an upload");
            return new ResponseInputStream(
                    () -> {},
                    response.statusCode(),
                    response.headers().map(),
                    new ByteArrayInputStream(response.body()));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (TimeoutException e) {
            throw new IOException("no answer within " + WHOLE_REQUEST.toSeconds() + " s", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        } finally {
            answer.cancel(true);
        }
    }
}
