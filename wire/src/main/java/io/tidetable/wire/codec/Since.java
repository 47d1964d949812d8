package io.tidetable.wire.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a record gained in that format. Earlier formats leave the component out, and reading one gives the
 * component its zero value: 0, false, empty, an enum's first constant, or a record of zero values. It also marks a
 * record that a sealed interface gained, and a constant that an enum gained. Earlier formats cannot hold those.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
    Format value();
}
