package io.tidetable.bench.load;

/** The job's two tables, and how their keys are spelled. A key is a prefix and a number. */
public enum Side {
    VIEWERS("viewers", "viewer-", "banned"),
    VIDEOS("videos", "video-", "blocked");

    private final String table;
    private final String prefix;
    private final String flag;

    Side(String table, String prefix, String flag) {
        this.table = table;
        this.prefix = prefix;
        this.flag = flag;
    }

    public String table() {
        return table;
    }

    /** The name of the boolean field that makes the job drop this key's events. */
    public String flag() {
        return flag;
    }

    public String key(int number) {
        return prefix + number;
    }

    /** Spells the key into a buffer that is used again, since events are too many for a string each. */
    public CharSequence key(int number, StringBuilder buffer) {
        buffer.setLength(0);
        return buffer.append(prefix).append(number);
    }

    /** The key's number, or -1 if it is not spelled as {@link #key} spells it. */
    public int number(String key) {
        int digits = key.length() - prefix.length();
        if (digits < 1 || digits > 9 || !key.startsWith(prefix)) return -1;
        if (digits > 1 && key.charAt(prefix.length()) == '0') return -1;
        int number = 0;
        for (int i = prefix.length(); i < key.length(); i++) {
            int digit = key.charAt(i) - '0';
            if (digit < 0 || digit > 9) return -1;
            number = number * 10 + digit;
        }
        return number;
    }
}
