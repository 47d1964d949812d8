package io.tidetable.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** A record class's accessors and canonical constructor. */
final class RecordAccess {
    private final Class<?> type;
    private final MethodHandle[] getters;
    private final MethodHandle constructor;

    RecordAccess(Class<?> type) {
        this.type = type;
        RecordComponent[] components = type.getRecordComponents();
        getters = new MethodHandle[components.length];
        try {
            for (int i = 0; i < getters.length; i++) {
                var accessor = components[i].getAccessor();
                accessor.setAccessible(true);
                getters[i] = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
            }
            var canonical = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            constructor = MethodHandles.lookup()
                    .unreflectConstructor(canonical)
                    .asType(MethodType.genericMethodType(getters.length))
                    .asSpreader(Object[].class, getters.length);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot open " + type, e);
        }
    }

    Object get(Object record, int component) {
        try {
            return (Object) getters[component].invokeExact(record);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot read " + type, e);
        }
    }

    Object make(Object[] components) {
        try {
            return (Object) constructor.invokeExact(components);
        } catch (Throwable e) {
            throw new MalformedException("not a valid " + type.getSimpleName(), e);
        }
    }
}
