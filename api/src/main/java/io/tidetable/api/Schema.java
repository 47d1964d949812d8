package io.tidetable.api;

/**
 * Declares the fields of a source, a table or the records between stages. A field never written is 0, false or empty.
 *
 * <p>Strings and bytes take only the memory that they use, while a vector always takes its full size. Using a field on
 * a record of another schema throws when that record is processed.
 */
public interface Schema {
    /** A signed integer of 64 bits. */
    IntegerField integer(String name);

    /** A floating-point number of 64 bits. */
    DoubleField real(String name);

    BooleanField bool(String name);

    /** Text of up to 1,024 bytes of UTF-8, which is also the limit of a key. */
    default StringField string(String name) {
        return string(name, 1024);
    }

    StringField string(String name, int maxBytes);

    BytesField bytes(String name, int maxBytes);

    /** A vector of exactly that many 32-bit floats. */
    FloatsField floats(String name, int length);

    /** One of an enum's constants, at first the first. Clients see their names in lower case. An event must give it. */
    <E extends Enum<E>> ChoiceField<E> choice(String name, Class<E> type);
}
