package io.tidetable.wire.codec;

import java.lang.reflect.AnnotatedElement;
import java.util.Optional;

/** @param lossy whether a newer component is dropped whatever its value. Otherwise a writer refuses all but the zero value. */
record Edition(Format format, boolean lossy) {
    /** The format that added the component, record or constant, if it is later than this one. */
    Optional<Format> lacks(AnnotatedElement part) {
        return Optional.ofNullable(part.getAnnotation(Since.class))
                .map(Since::value)
                .filter(since -> since.isAfter(format));
    }

    Edition within(AnnotatedElement component) {
        return component.isAnnotationPresent(Lossy.class) ? new Edition(format, true) : this;
    }

    void require(AnnotatedElement part, String name) {
        Optional<Format> needed = lacks(part);
        if (needed.isPresent()) throw new NewerFormatException(name, needed.get(), format);
    }
}
