package io.tidetable.tools.settings;

import io.tidetable.wire.JobSpec;
import java.util.Locale;
import java.util.regex.Pattern;

/** Tells which of a job's parameters are neither shown nor backed up, by the rule in docs/backups.md. */
public final class SecretParameters {
    /** No ordinary word has these in it. */
    private static final String PLAIN = "password|passwd|passphrase|pwd|secret|credential|jaas";

    /** These count at the end of a word, so that "dbpass" has one, and "passenger" and "author" have none. */
    private static final String ENDING = "(?<!by)pass|token|key|auth|authorization|authentication|certificate|salt";

    /** Covers every setting that Kafka treats as a password. */
    private static final Pattern TELLING_WORDS =
            Pattern.compile(PLAIN + "|(" + ENDING + "|tokens|certificates|api ?keys)\\b");

    /** "token" may be a secret number. "max_tokens" and "hot_key_limit" count something. */
    private static final Pattern WORDS_OF_SECRET_NUMBER = Pattern.compile(PLAIN + "|(" + ENDING + ") *$");

    private static final Pattern BETWEEN_WORDS =
            Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z]{2})");
    private static final Pattern EASILY_GUESSED = Pattern.compile("(?i)|true|false|-?\\d{1,3}|-?\\d*\\.\\d+");
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,10}");

    private static final Pattern TELLING_VALUE =
            Pattern.compile("(?i)://[^/\\s]*@|(password|secret|token|key)\\s*[=:]|private key-----");

    /** A source, field or topic may be called "auth_events", which makes none of its settings a secret. */
    private static final Pattern KAFKA_NAMES = Pattern.compile("^kafka\\.[^.]*\\.((field|start)\\..*)?");

    private SecretParameters() {}

    public static boolean isSecret(JobSpec.Parameter parameter) {
        String value = parameter.value();
        if (TELLING_VALUE.matcher(value).find()) return true;
        if (EASILY_GUESSED.matcher(value).matches()) return false;
        String name = KAFKA_NAMES.matcher(parameter.name()).replaceFirst("");
        String words = BETWEEN_WORDS.matcher(name).replaceAll(" ").toLowerCase(Locale.ROOT);
        return (NUMBER.matcher(value).matches() ? WORDS_OF_SECRET_NUMBER : TELLING_WORDS)
                .matcher(words)
                .find();
    }
}
