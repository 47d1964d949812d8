package io.tidetable.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The JVM ignores a compiler rule that matches nothing, so moving a class would silently change how a node is compiled. */
class CompilerRulesTest {
    @Test
    void eachRuleInTheNodesOptionsMatchesAClass() throws IOException {
        List<String> patterns = Files.readAllLines(Path.of("../bin/node.options")).stream()
                .filter(line -> line.startsWith("-XX:CompileCommand=") && line.contains("::"))
                .map(line -> line.substring(line.indexOf(',') + 1, line.indexOf("::")))
                .toList();
        List<String> classes = allClasses();

        assertThat(patterns).isNotEmpty();
        assertThat(patterns.stream().filter(pattern -> classes.stream().noneMatch(name -> matches(pattern, name))))
                .as("rules that match no class")
                .isEmpty();
    }

    private static boolean matches(String pattern, String name) {
        return pattern.endsWith("*")
                ? name.startsWith(pattern.substring(0, pattern.length() - 1))
                : name.equals(pattern);
    }

    /** Those of the JDK's base module and of the class path. */
    private static List<String> allClasses() throws IOException {
        List<String> names = new ArrayList<>(
                classesUnder(FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules/java.base")));
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (entry.endsWith("target/classes")) names.addAll(classesUnder(Path.of(entry)));
            if (!entry.endsWith(".jar")) continue;
            try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
                names.addAll(classesUnder(jar.getPath("/")));
            }
        }
        return names;
    }

    private static List<String> classesUnder(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.map(file -> root.relativize(file).toString())
                    .filter(name -> name.endsWith(".class"))
                    .map(name -> name.replaceFirst("\\.class$", "").replace('/', '.'))
                    .toList();
        }
    }
}
