package io.tidetable.engine;

import io.tidetable.api.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

final class Jars {
    private Jars() {}

    /** A jar of a class and those declared in it, which names that service as its job. */
    static byte[] of(Class<?> type, String service) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
            jar.putNextEntry(new ZipEntry("META-INF/services/" + Job.class.getName()));
            jar.write(Packing.utf8(service));
            for (Class<?> member : Stream.concat(Stream.of(type), Stream.of(type.getDeclaredClasses()))
                    .toList()) {
                String path = member.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new ZipEntry(path));
                try (InputStream code = member.getResourceAsStream("/" + path)) {
                    code.transferTo(jar);
                }
            }
        }
        return bytes.toByteArray();
    }
}
