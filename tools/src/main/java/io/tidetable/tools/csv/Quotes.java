package io.tidetable.tools.csv;

/** What a quotation mark means in a CSV file. */
enum Quotes {
    /** It encloses a cell, inside which it is written twice, as in RFC 4180. */
    DOUBLE,
    /** It encloses a cell, inside which it follows a backslash, as Spark writes it. */
    BACKSLASH,
    /** It is text, as in most tab-separated files. */
    NONE
}
