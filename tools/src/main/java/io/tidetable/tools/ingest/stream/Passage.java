package io.tidetable.tools.ingest.stream;

/**
 * Some successive records of a file, each of which stands only once in that file.
 *
 * @param last the number of the last of them among the file's records, from 1
 * @param hash of their texts, in order
 */
public record Passage(long last, long records, long hash) {
    public boolean opensFile() {
        return last == records;
    }
}
