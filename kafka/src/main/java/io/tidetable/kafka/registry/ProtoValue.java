package io.tidetable.kafka.registry;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Holds one field of a Protobuf message until the whole message has been read, since a field may come twice or not at all. */
abstract sealed class ProtoValue {
    boolean present;

    void clear() {
        present = false;
    }

    abstract void read(CodedInputStream in, int wireType) throws IOException;

    private static void require(int expected, int wireType) throws IOException {
        if (wireType != expected) throw new IOException("a field has wire type " + wireType + ", not " + expected);
    }

    /** A number, a boolean or an enum. */
    static final class Bits extends ProtoValue {
        private final ProtoNumber type;
        private final long whenAbsent;
        long bits;

        Bits(ProtoNumber type, long whenAbsent) {
            this.type = type;
            this.whenAbsent = whenAbsent;
        }

        @Override
        void clear() {
            super.clear();
            bits = whenAbsent;
        }

        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            require(type.wireType, wireType);
            bits = type.read(in);
        }
    }

    static final class Bytes extends ProtoValue {
        private final byte[] whenAbsent;
        byte[] bytes;

        Bytes(byte[] whenAbsent) {
            this.whenAbsent = whenAbsent;
            bytes = whenAbsent;
        }

        @Override
        void clear() {
            super.clear();
            bytes = whenAbsent;
        }

        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            require(WireFormat.WIRETYPE_LENGTH_DELIMITED, wireType);
            bytes = in.readByteArray();
        }
    }

    /** Repeated floats or doubles, packed or not. */
    static final class Reals extends ProtoValue {
        private final Target.Vector vector;
        private final boolean doubles;

        Reals(Target.Vector vector, boolean doubles) {
            this.vector = vector;
            this.doubles = doubles;
        }

        @Override
        void clear() {
            super.clear();
            vector.clear();
        }

        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            int ofElement = doubles ? WireFormat.WIRETYPE_FIXED64 : WireFormat.WIRETYPE_FIXED32;
            if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outer = in.pushLimit(in.readRawVarint32());
                while (!in.isAtEnd()) read(in, ofElement);
                in.popLimit(outer);
            } else {
                require(ofElement, wireType);
                vector.add(doubles ? in.readDouble() : in.readFloat());
            }
        }
    }

    /** A value that the source does not take, of which only its presence matters. */
    static final class Unusable extends ProtoValue {
        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            var _ = in.skipField(in.getLastTag());
        }
    }

    static final class Message extends ProtoValue {
        private final boolean isGroup;
        private final int[] numbers;
        private final ProtoValue[] fields;

        /** For each field, the other members of its oneof. */
        private final ProtoValue[][] rivals;

        /** @param needed other fields are skipped */
        Message(Map<ProtoField, ProtoValue> needed, boolean isGroup) {
            this.isGroup = isGroup;
            List<ProtoField> sorted = needed.keySet().stream()
                    .sorted(Comparator.comparingInt(ProtoField::number))
                    .toList();
            numbers = sorted.stream().mapToInt(ProtoField::number).toArray();
            fields = sorted.stream().map(needed::get).toArray(ProtoValue[]::new);
            rivals = sorted.stream()
                    .map(field -> sorted.stream()
                            .filter(field::sharesOneOfWith)
                            .map(needed::get)
                            .toArray(ProtoValue[]::new))
                    .toArray(ProtoValue[][]::new);
        }

        @Override
        void clear() {
            super.clear();
            for (ProtoValue field : fields) field.clear();
        }

        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            if (isGroup) {
                require(WireFormat.WIRETYPE_START_GROUP, wireType);
                readFields(in, in.getLastTag() - WireFormat.WIRETYPE_START_GROUP + WireFormat.WIRETYPE_END_GROUP);
            } else {
                require(WireFormat.WIRETYPE_LENGTH_DELIMITED, wireType);
                int outer = in.pushLimit(in.readRawVarint32());
                readFields(in, 0);
                in.popLimit(outer);
            }
        }

        /** @param endTag a group's, or 0 for the end of the input */
        void readFields(CodedInputStream in, int endTag) throws IOException {
            for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
                int place = Arrays.binarySearch(numbers, WireFormat.getTagFieldNumber(tag));
                if (place >= 0) {
                    for (ProtoValue rival : rivals[place]) if (rival.present) rival.clear();
                    fields[place].read(in, WireFormat.getTagWireType(tag));
                    fields[place].present = true;
                } else if (tag == 0 || !in.skipField(tag)) throw new IOException("a group lacks its start or its end");
            }
        }
    }
}
