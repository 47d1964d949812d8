package io.tidetable.wire.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a record gained in that format. Earlier formats leave the component out, and reading one gives the
 * component its zero value: 0, false, empty, an enum's first constant, or a record of zero values.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    Format value();
}
