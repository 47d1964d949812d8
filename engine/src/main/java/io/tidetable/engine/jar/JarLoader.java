package io.tidetable.engine.jar;

import io.tidetable.api.Job;
import io.tidetable.engine.heap.JobFrames;
import io.tidetable.wire.JobSpec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job's jar from memory. The jar's classes come before the node's, so a job may bring its own libraries.
 *
 * <p>Each instance of a job has a loader of its own, and so its own static fields. Checking a deploy, or loading the next
 * version, therefore cannot change the version that is running.
 */
public final class JarLoader extends ClassLoader {
    /** Stack traces show it beside each of a job's classes. */
    public static final String NAME = JobFrames.LOADER;

    private static final int MAX_UNPACKED_BYTES = 256 << 20;
    private static final int CACHED_JARS = 8;

    /** The unpacked files of the jars that were last loaded, by the jar's content. The versions of one jar share them. */
    private static final LinkedHashMap<ByteBuffer, Map<String, byte[]>> CACHE = new LinkedHashMap<>(16, 0.75f, true);

    final NativeLibraries nativeLibraries = new NativeLibraries();
    private final Map<String, byte[]> files;

    private JarLoader(Map<String, byte[]> files) {
        super(NAME, Job.class.getClassLoader());
        this.files = files;
    }

    private static Map<String, byte[]> unpack(byte[] jar) {
        Map<String, byte[]> files = new HashMap<>();
        int room = MAX_UNPACKED_BYTES;
        try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
                byte[] content = in.readNBytes(room);
                room -= content.length;
                if (room == 0)
                    throw new IllegalArgumentException("the jar unpacks to over " + MAX_UNPACKED_BYTES + " bytes");
                files.put(entry.getName(), content);
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("the jar is damaged: " + e.getMessage(), e);
        }
        if (files.isEmpty()) throw new IllegalArgumentException("the job's file is not a jar");
        return files;
    }

    /** A new instance of the one job that the jar names as a service. */
    public static Job instantiate(JobSpec spec) {
        List<ServiceLoader.Provider<Job>> jobs =
                ServiceLoader.load(Job.class, new JarLoader(filesOf(spec.jar()))).stream()
                        .toList();
        if (jobs.size() != 1)
            throw new IllegalArgumentException(
                    "the jar must name one class in META-INF/services/" + Job.class.getName() + ", not " + jobs.size());
        return jobs.getFirst().get();
    }

    static synchronized Map<String, byte[]> filesOf(byte[] jar) {
        Map<String, byte[]> files = CACHE.computeIfAbsent(ByteBuffer.wrap(jar), _ -> unpack(jar));
        if (CACHE.size() > CACHED_JARS) CACHE.pollFirstEntry();
        return files;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        byte[] code = files.get(name.replace('.', '/') + ".class");
        if (code == null || ClassRewriter.CALLED.contains(name) || name.startsWith(Job.class.getPackageName() + "."))
            return super.loadClass(name, resolve);
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) return loaded;
            byte[] rewritten = ClassRewriter.rewrite(code);
            return defineClass(name, rewritten, 0, rewritten.length);
        }
    }

    @Override
    protected @Nullable String findLibrary(String name) {
        return nativeLibraries.find(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) {
        return Collections.enumeration(Stream.ofNullable(getResource(name)).toList());
    }

    @Override
    public @Nullable URL getResource(String name) {
        byte[] content = files.get(name);
        if (content == null) return null;
        try {
            return URL.of(new URI("job", null, "/" + name, null), new Content(content));
        } catch (URISyntaxException | IOException e) {
            throw new UncheckedIOException(new IOException(e));
        }
    }

    private static final class Content extends URLStreamHandler {
        private final byte[] bytes;

        Content(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        protected URLConnection openConnection(URL address) {
            return new URLConnection(address) {
                @Override
                public void connect() {}

                @Override
                public InputStream getInputStream() {
                    return new ByteArrayInputStream(bytes);
                }
            };
        }
    }
}
