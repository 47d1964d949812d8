package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.backup.BackupPlace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a user names as the place of backups.
 *
 * @param backup the path of one backup in that place, if the address ends in one
 */
public record BackupAddress(BackupPlace place, Optional<String> backup) {
    private static final String S3 = "s3://";
    private static final Pattern BUCKET = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
    private static final Pattern HEADER_TEXT = Pattern.compile("[!-~]+");

    public static boolean isBucket(String text) {
        return text.regionMatches(true, 0, S3, 0, S3.length());
    }

    public static BackupAddress ofFolder(Path folder) {
        Path path = folder.toAbsolutePath();
        Optional<String> backup =
                Optional.of(String.valueOf(path.getFileName())).filter(BackupSeries::isName);
        return new BackupAddress(
                new BackupPlace.Folder(String.valueOf(backup.isPresent() ? path.getParent() : path)), backup);
    }

    /**
     * @param environment the only source of the credentials, the region and the endpoint
     * @throws IllegalArgumentException naming what is wrong or missing
     */
    public static BackupAddress ofBucket(String url, Map<String, String> environment) {
        List<String> names = new ArrayList<>(
                List.of(url.substring(S3.length()).replaceFirst("/+$", "").split("/", -1)));
        String bucket = names.removeFirst();
        // The text is not repeated, since some tools take credentials in a URL.
        if (!BUCKET.matcher(bucket).matches()) throw new IllegalArgumentException("give a bucket as s3://BUCKET/PATH");
        if (names.stream().anyMatch(name -> name.matches("\\.{0,2}|\\s.*|.*\\s|(?s).*\\p{Cntrl}.*")))
            throw new IllegalArgumentException(
                    "no name in a bucket's path may be empty, be '.' or '..', have a control character, or start or end with a space");
        Optional<String> backup = !names.isEmpty() && BackupSeries.isName(names.getLast())
                ? Optional.of(names.removeLast())
                : Optional.empty();
        String prefix = names.stream().map(name -> name + "/").collect(Collectors.joining());
        return new BackupAddress(new BackupPlace.Bucket(bucket, prefix, access(environment)), backup);
    }

    public BackupStore store() {
        return BackupStore.of(place);
    }

    /** The address of the one backup that this address means: the one that it names, by any name, or else the place's newest. */
    public BackupAddress resolved() throws IOException {
        if (backup.isPresent()) return withItsData();
        BackupStore store = store();
        store.requireReachable();
        Optional<String> newest = new BackupSeries(store).newest();
        if (newest.isPresent()) return new BackupAddress(place, newest).withItsData();
        // A backup without parts lies in the place itself. One with parts has been renamed.
        return BackupManifest.read(store).hasParts()
                ? inPlaceAbove().orElse(this).withItsData()
                : this;
    }

    /** The data of a backup that has been moved into a subfolder lies further up. */
    private BackupAddress withItsData() throws IOException {
        store().requireReachable();
        if (backup.isEmpty() || !store().folder(backup.get()).has(BackupManifest.FILE)) return this;
        List<BackupAddress> withOtherData = new ArrayList<>();
        for (var at = Optional.of(this); at.isPresent(); at = at.get().inPlaceAbove()) {
            var series = new BackupSeries(at.get().store());
            if (!series.hasData()) continue;
            if (series.hasDataOf(at.get().backup.orElseThrow())) return at.get();
            withOtherData.add(at.get());
        }
        return withOtherData.isEmpty() ? this : withOtherData.getFirst();
    }

    private Optional<BackupAddress> inPlaceAbove() throws IOException {
        String below = backup.map(name -> "/" + name).orElse("");
        switch (place) {
            case BackupPlace.Folder folder -> {
                Path path = Path.of(folder.path()).toRealPath();
                return Optional.ofNullable(path.getParent())
                        .map(above -> new BackupAddress(
                                new BackupPlace.Folder(above.toString()), Optional.of(path.getFileName() + below)));
            }
            case BackupPlace.Bucket(String name, String prefix, BackupPlace.S3Access access) -> {
                if (prefix.isEmpty()) return Optional.empty();
                int last = prefix.lastIndexOf('/', prefix.length() - 2) + 1;
                return Optional.of(new BackupAddress(
                        new BackupPlace.Bucket(name, prefix.substring(0, last), access),
                        Optional.of(prefix.substring(last).replace("/", "") + below)));
            }
        }
    }

    /** The jobs of the backup that the address means. */
    public List<JobBackup> read() throws IOException {
        BackupAddress one = resolved();
        BackupStore store = one.store();
        store.requireReachable();
        return JobBackup.allIn(one.backup.map(store::folder).orElse(store));
    }

    private static BackupPlace.S3Access access(Map<String, String> environment) {
        String region =
                variable(environment, "AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1");
        if (!region.matches("[\\w-]+")) throw new IllegalArgumentException("AWS_REGION does not name a region");
        Supplier<IllegalArgumentException> missing = () -> new IllegalArgumentException(
                "a bucket needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        return new BackupPlace.S3Access(
                variable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                        .map(BackupAddress::endpoint)
                        .orElse("https://s3." + region + ".amazonaws.com"),
                region,
                variable(environment, "AWS_ACCESS_KEY_ID").orElseThrow(missing),
                variable(environment, "AWS_SECRET_ACCESS_KEY").orElseThrow(missing),
                variable(environment, "AWS_SESSION_TOKEN").orElse(""));
    }

    /** A scheme's usual port is left out, since the Host header that is signed never has it. */
    private static String endpoint(String url) {
        if (!url.matches("https?://([A-Za-z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?(/[\\w./-]*)?"))
            throw new IllegalArgumentException("give AWS_ENDPOINT_URL as http://HOST:PORT or https://HOST");
        return url.replaceFirst("^(http://[^/]+):80(?=/|$)", "$1").replaceFirst("^(https://[^/]+):443(?=/|$)", "$1");
    }

    /** The value of the first of those variables that is set. */
    private static Optional<String> variable(Map<String, String> environment, String... names) {
        for (String name : names) {
            String value = environment.getOrDefault(name, "").strip();
            if (value.isEmpty()) continue;
            if (!HEADER_TEXT.matcher(value).matches())
                throw new IllegalArgumentException(name + " may hold only ASCII letters, digits and punctuation");
            return Optional.of(value);
        }
        return Optional.empty();
    }
}
