package io.tidetable.wire.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The two bytes that tell a record from the others of its sealed interface. A new record takes any number that none of
 * the others has ever had. A record keeps its number for good, so the record may be renamed.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
    int value();
}
