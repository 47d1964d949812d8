package io.tidetable.tools.settings;

import io.tidetable.node.security.PrivateFiles;
import io.tidetable.wire.text.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Settings by name, from one source. A name is a flag without its dashes, so files, the environment and flags are all
 * checked by the same parser. Only {@code param} may have several values.
 */
public record Settings(Map<String, List<String>> values) {
    public static final Settings NONE = new Settings(Map.of());

    private static final String PARAM = "param";
    private static final String VARIABLE_PREFIX = "TIDETABLE_NODE_";
    /** The rest of the variables that Kubernetes sets for a Service named tidetable-node, or tidetable-node-anything. */
    private static final Pattern SERVICE_LINK = Pattern.compile(
            "(\\w+_)?(SERVICE_(HOST|PORT)\\w*=|PORT_\\d+_(TCP|UDP|SCTP)\\w*=|PORT=(tcp|udp|sctp)://).*");

    private static final String COMMENT_SIGN = "(?:#|//|;(?=.))";
    /** After a space, such a sign may start a comment or belong to the value. A backslash before it says the second. */
    private static final Pattern BARE_SIGN = Pattern.compile("(?<=^|\\s)" + COMMENT_SIGN);

    private static final Pattern TO_ESCAPE = Pattern.compile("(?<=^|\\s)(?=\\\\*" + COMMENT_SIGN + ")");
    private static final Pattern ESCAPE = Pattern.compile("(?<=^|\\s)\\\\(?=\\\\*" + COMMENT_SIGN + ")");

    /** Reads a person's lines of {@code name = value}; those that start with # are comments. */
    public static Settings read(Path file) throws IOException {
        return read(file, (where, value) -> {
            Matcher sign = BARE_SIGN.matcher(value);
            if (sign.find())
                throw new IllegalArgumentException(
                        "%s: a comment needs a line of its own; if the %s is a part of the value, write \\%2$s"
                                .formatted(where, sign.group()));
            if (value.matches("[\"'].*"))
                throw new IllegalArgumentException(where + ": write the value without quotes");
        });
    }

    /** Reads what {@link #write} wrote, in this release or an earlier one. */
    public static Settings readStored(Path file) throws IOException {
        return read(file, (_, _) -> {});
    }

    /** @param check gets each value after the name of its line */
    private static Settings read(Path file, BiConsumer<String, String> check) throws IOException {
        List<String> lines = TextFile.read(file).lines().toList();
        Settings settings = NONE;
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (line.isEmpty() || line.startsWith("#")) continue;
            String[] parts = line.split("\\s*=\\s*", 2);
            String where = file + ", line " + (i + 1);
            if (parts.length < 2) throw new IllegalArgumentException(where + ": expected NAME = VALUE");
            if (!parts[0].equals(PARAM) && settings.values.containsKey(parts[0]))
                throw new IllegalArgumentException(where + ": " + parts[0] + " is set twice");
            check.accept(where, parts[1]);
            settings = settings.with(parts[0], ESCAPE.matcher(parts[1]).replaceAll(""));
        }
        return settings;
    }

    /** {@code TIDETABLE_NODE_MEMORY_LIMIT} sets {@code memory-limit}. */
    public static Settings ofEnvironment(Map<String, String> environment) {
        Map<String, List<String>> values = new TreeMap<>();
        environment.forEach((variable, value) -> {
            if (!variable.startsWith(VARIABLE_PREFIX)) return;
            String name = variable.substring(VARIABLE_PREFIX.length());
            if (SERVICE_LINK.matcher(name + "=" + value).matches()) return;
            values.put(name.toLowerCase(Locale.ROOT).replace('_', '-'), List.of(value));
        });
        return new Settings(values);
    }

    /** The flags of a mixin that were given to a command. */
    public static Settings ofFlags(CommandSpec command, String mixin) {
        List<OptionSpec> known =
                Objects.requireNonNull(command.mixins().get(mixin)).options();
        Map<String, List<String>> values = new TreeMap<>();
        for (OptionSpec flag : command.commandLine().getParseResult().matchedOptions())
            if (known.contains(flag))
                values.put(
                        flag.longestName().substring(2),
                        flag.typeInfo().isBoolean()
                                ? List.of(flag.getValue().toString())
                                : flag.originalStringValues());
        return new Settings(values);
    }

    public Optional<String> get(String name) {
        return Optional.ofNullable(values.get(name)).map(List::getLast);
    }

    /** The job's parameters by name. A line without a value gives none. */
    public Map<String, String> parameters() {
        Map<String, String> parameters = new TreeMap<>();
        for (String line : values.getOrDefault(PARAM, List.of())) {
            String[] parts = line.split("=", 2);
            if (parts.length == 2) parameters.put(parts[0], parts[1]);
        }
        return parameters;
    }

    /** Sets a value, or adds one more {@code param}. */
    public Settings with(String name, Object value) {
        return over(new Settings(Map.of(name, List.of(value.toString()))), this);
    }

    public Settings without(Collection<String> names) {
        Map<String, List<String>> rest = new TreeMap<>(values);
        names.forEach(rest::remove);
        return new Settings(rest);
    }

    /** Where both have a setting, the upper one's counts. Each parameter is a setting of its own, whose last value counts. */
    public static Settings over(Settings upper, Settings lower) {
        Map<String, List<String>> merged = new TreeMap<>(lower.values);
        upper.values.forEach((name, all) -> merged.merge(
                name,
                all,
                (below, above) -> name.equals(PARAM)
                        ? Stream.concat(below.stream(), above.stream()).toList()
                        : above));
        return new Settings(merged);
    }

    /** Writes a file that only its owner can read, since a job's parameters may be secrets. */
    public void write(Path file) throws IOException {
        StringBuilder text = new StringBuilder();
        values.forEach((name, all) -> all.forEach(value -> {
            if (!value.equals(value.strip()) || value.lines().count() > 1)
                throw new IllegalArgumentException(name + " cannot have a line break, or a space at either end");
            text.append(name)
                    .append(" = ")
                    .append(TO_ESCAPE.matcher(value).replaceAll("\\\\"))
                    .append('\n');
        }));
        PrivateFiles.write(file, text.toString());
    }

    /**
     * Sets the fields of an object with picocli options. Those that are not named keep their values.
     *
     * @param source where these settings came from, for errors
     */
    public <T> T applyTo(T target, String source) {
        CommandLine parser = new CommandLine(target).setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
        List<String> flags = new ArrayList<>();
        values.forEach((name, all) -> {
            if (parser.getCommandSpec().findOption("--" + name) == null)
                throw new IllegalArgumentException(source + ": unknown setting '" + name + "'");
            all.forEach(value -> flags.add("--" + name + "=" + value));
        });
        try {
            parser.parseArgs(flags.toArray(String[]::new));
        } catch (ParameterException e) {
            throw new IllegalArgumentException(source + ": " + e.getMessage(), e);
        }
        return target;
    }

    /** Values stay out, since they may be secrets. */
    @Override
    public String toString() {
        return values.keySet().toString();
    }
}
