package io.tidetable.backup.store;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import io.tidetable.wire.backup.BackupPlace;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects under a prefix of a bucket. Each file is one signed request, so an upload that is cut off leaves nothing behind. */
final class S3Store implements BackupStore {
    /** The waits between tries double from 100 ms, so a request outlasts an outage of about 45 s. */
    private static final int TRIES = 10;

    private static final int FIRST_CONTACT_TRIES = 3;
    private static final int NOT_FOUND = 404;

    /** The rest of an error's body may repeat the request's credentials. */
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w{1,64})</Code>");

    private final BackupPlace.Bucket bucket;
    private final Client client;

    S3Store(BackupPlace.Bucket bucket) {
        this.bucket = bucket;
        BackupPlace.S3Access access = bucket.access();
        client = Client.s3()
                .region(access.region())
                .credentials(
                        access.sessionToken().isEmpty()
                                ? Credentials.of(access.keyId(), access.secret())
                                : Credentials.of(access.keyId(), access.secret(), access.sessionToken()))
                .baseUrlFactory((_, _) -> access.endpoint())
                .httpClient(new TimedHttp())
                .retryStatusCodes(408, 429, 500, 502, 503, 504)
                .retryMaxAttempts(TRIES)
                .build();
    }

    @Override
    public BackupStore folder(String name) {
        String prefix = bucket.prefix() + name + (name.endsWith("/") ? "" : "/");
        return new S3Store(new BackupPlace.Bucket(bucket.name(), prefix, bucket.access()));
    }

    @Override
    public void requireReachable() throws IOException {
        body(send(listing().query("max-keys", "1").retryMaxAttempts(FIRST_CONTACT_TRIES)), "list", "");
    }

    @Override
    public void write(String name, byte[] bytes) throws IOException {
        body(
                send(object(name)
                        .method(HttpMethod.PUT)
                        .header("Content-MD5", md5(bytes))
                        .requestBody(bytes)),
                "write",
                name);
    }

    /** A bucket with Object Lock takes no upload without it. */
    private static String md5(byte[] bytes) throws IOException {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("MD5").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IOException(e);
        }
    }

    @Override
    public InputStream open(String name) throws IOException {
        Response response = send(object(name));
        if (response.statusCode() == NOT_FOUND) throw new NoSuchFileException(describe(name));
        return new ByteArrayInputStream(body(response, "read", name));
    }

    @Override
    public boolean has(String name) throws IOException {
        Response response = send(object(name).method(HttpMethod.HEAD));
        if (response.statusCode() == NOT_FOUND) return false;
        body(response, "look for", name);
        return true;
    }

    @Override
    public NavigableSet<String> list() throws IOException {
        NavigableSet<String> names = new TreeSet<>();
        int from = bucket.prefix().length();
        for (Request request = listing(); ; ) {
            try {
                XmlElement page = XmlElement.parse(new String(body(send(request), "list", ""), StandardCharsets.UTF_8));
                for (XmlElement file : page.childrenWithName("Contents"))
                    names.add(file.content("Key").substring(from));
                for (XmlElement folder : page.childrenWithName("CommonPrefixes"))
                    names.add(folder.content("Prefix").substring(from));
                if (!Boolean.parseBoolean(page.content("IsTruncated"))) break;
                request = listing().query("continuation-token", page.content("NextContinuationToken"));
            } catch (XmlParseException | NoSuchElementException e) {
                throw new IOException(bucket.access() + " does not answer as an S3-compatible store does", e);
            }
        }
        // Some tools make a folder by an empty object with the folder's own name.
        names.remove("");
        return names;
    }

    @Override
    public void delete(String name) throws IOException {
        Response response = send(object(name).method(HttpMethod.DELETE));
        if (response.statusCode() != NOT_FOUND) body(response, "delete", name);
    }

    private Request object(String name) {
        return client.path(bucket.name(), bucket.prefix() + name);
    }

    private Request listing() {
        return client.path(bucket.name())
                .query("list-type", "2")
                .query("prefix", bucket.prefix())
                .query("delimiter", "/");
    }

    private Response send(Request request) throws IOException {
        try {
            return request.response();
        } catch (MaxAttemptsExceededException e) {
            throw new IOException("cannot reach the store at " + bucket.access() + ": " + e.getCause(), e);
        }
    }

    private byte[] body(Response response, String verb, String name) throws IOException {
        if (response.isOk()) return response.content();
        Matcher code = ERROR_CODE.matcher(response.contentUtf8());
        throw new IOException("cannot " + verb + " " + describe(name) + ": " + bucket.access() + " answered "
                + response.statusCode() + (code.find() ? " " + code.group(1) : ""));
    }

    @Override
    public String toString() {
        return ("s3://" + bucket.name() + "/" + bucket.prefix()).replaceFirst("/$", "");
    }
}
