package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The binary forms that depend on the value: lists, maps, enums and sealed interfaces. {@link Form} finds their methods by name. */
final class Containers {
    private Containers() {}

    record OfList(Form element) {
        void write(ByteBuf out, Object list) {
            Scalars.writeCount(out, ((List<?>) list).size());
            for (Object item : (List<?>) list) element.write(out, item);
        }

        Object read(ByteBuf in) {
            int count = Scalars.readCount(in);
            List<Object> items = new ArrayList<>(Math.min(count, 1024));
            for (int i = 0; i < count; i++) items.add(element.read(in));
            return items;
        }

        int size(Object list) {
            int size = Varint.varintSize(((List<?>) list).size());
            for (Object item : (List<?>) list) size += element.size(item);
            return size;
        }
    }

    /** Entries go by the order of their keys, so that equal maps have equal bytes. */
    record OfMap(Form value) {
        void write(ByteBuf out, Object map) {
            Scalars.writeCount(out, ((Map<?, ?>) map).size());
            new TreeMap<Object, Object>((Map<?, ?>) map).forEach((key, item) -> {
                Scalars.write(out, (String) key);
                value.write(out, item);
            });
        }

        Object read(ByteBuf in) {
            Map<String, Object> entries = new TreeMap<>();
            for (int left = Scalars.readCount(in); left > 0; left--)
                entries.put(Scalars.readString(in), value.read(in));
            return entries;
        }

        int size(Object map) {
            int size = Varint.varintSize(((Map<?, ?>) map).size());
            for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet())
                size += Scalars.size((String) entry.getKey()) + value.size(entry.getValue());
            return size;
        }
    }

    /** A component that the format lacks. It takes no bytes, so its value must be the one that a reader will assume. */
    record OnlyZero(String name, Format since, Format format, Form whole, Object zero) {
        void write(ByteBuf out, Object value) {
            if (!Objects.deepEquals(value, zero) && !bytes(value).equals(bytes(zero)))
                throw new NewerFormatException(name, since, format);
        }

        Object read(ByteBuf in) {
            return zero;
        }

        int size(Object value) {
            write(Unpooled.EMPTY_BUFFER, value);
            return 0;
        }

        /** Records that hold arrays are not equal to their like. */
        private ByteBuf bytes(Object value) {
            ByteBuf out = Unpooled.wrappedBuffer(new byte[whole.size(value)]).clear();
            whole.write(out, value);
            return out;
        }
    }

    /** @param known how many of the constants the format has */
    record OfEnum(Object[] constants, List<Field> fields, int known, Edition edition) {
        static OfEnum of(Class<?> type, Edition edition) throws NoSuchFieldException {
            List<Field> fields = new ArrayList<>();
            for (Object constant : type.getEnumConstants()) fields.add(type.getField(((Enum<?>) constant).name()));
            long known = fields.stream()
                    .takeWhile(field -> edition.lacks(field).isEmpty())
                    .count();
            return new OfEnum(type.getEnumConstants(), fields, (int) known, edition);
        }

        void write(ByteBuf out, Object constant) {
            out.writeByte(ordinal((Enum<?>) constant));
        }

        private int ordinal(Enum<?> constant) {
            if (constant.ordinal() >= known) edition.require(fields.get(constant.ordinal()), constant.name());
            return constant.ordinal();
        }

        Object read(ByteBuf in) {
            return constants[in.readUnsignedByte()];
        }

        int size(Object constant) {
            var unused = ordinal((Enum<?>) constant);
            return 1;
        }
    }

    /** A record's form is made at its first use, so that a short-lived client pays only for the messages that it sends. */
    static final class OfSealed {
        private final Class<?> type;
        private final Edition edition;
        private final Class<?>[] leaves;
        private final short[] tags;
        private final @Nullable Form[] forms;

        OfSealed(Class<?> type, Edition edition) {
            this.edition = edition;
            this.type = type;
            leaves = leaves(type).distinct().toArray(Class<?>[]::new);
            forms = new Form[leaves.length];
            tags = new short[leaves.length];
            Set<Short> taken = new HashSet<>();
            for (int i = 0; i < leaves.length; i++) {
                tags[i] = Codec.tag(leaves[i]);
                if (!taken.add(tags[i])) throw new IllegalArgumentException(leaves[i] + " has another record's @Tag");
            }
        }

        private static Stream<Class<?>> leaves(Class<?> type) {
            return type.isSealed()
                    ? Arrays.stream(type.getPermittedSubclasses()).flatMap(OfSealed::leaves)
                    : Stream.of(type);
        }

        void write(ByteBuf out, Object value) {
            int leaf = leafOf(value);
            form(leaf).write(out.writeShort(tags[leaf]), value);
        }

        Object read(ByteBuf in) {
            short tag = in.readShort();
            for (int leaf = 0; leaf < tags.length; leaf++) {
                if (tags[leaf] == tag
                        && (forms[leaf] != null || edition.lacks(leaves[leaf]).isEmpty()))
                    return form(leaf).read(in);
            }
            throw new MalformedException("unknown kind of " + type.getSimpleName() + ": " + tag);
        }

        int size(Object value) {
            return Short.BYTES + form(leafOf(value)).size(value);
        }

        private int leafOf(Object value) {
            int leaf = 0;
            while (leaves[leaf] != value.getClass()) leaf++;
            return leaf;
        }

        /** Forms are immutable, so a race only makes one twice. */
        private Form form(int leaf) {
            Form form = forms[leaf];
            if (form != null) return form;
            edition.require(leaves[leaf], leaves[leaf].getSimpleName());
            forms[leaf] = form = Form.of(leaves[leaf], edition).erased();
            return form;
        }
    }
}
