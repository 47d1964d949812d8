package io.tidetable.kafka.registry;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.SortedMap;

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
        private final int wireType;
        long bits;

        Bits(int wireType) {
            this.wireType = wireType;
        }

        @Override
        void clear() {
            super.clear();
            bits = 0;
        }

        @Override
        void read(CodedInputStream in, int found) throws IOException {
            require(wireType, found);
            bits = switch (wireType) {
                case WireFormat.WIRETYPE_FIXED32 -> in.readFixed32();
                case WireFormat.WIRETYPE_FIXED64 -> in.readFixed64();
                default -> in.readRawVarint64();
            };
        }
    }

    static final class Bytes extends ProtoValue {
        private static final byte[] EMPTY = {};

        byte[] bytes = EMPTY;

        @Override
        void clear() {
            super.clear();
            bytes = EMPTY;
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

    /** A value that the source cannot take, of which only its presence matters. */
    static final class Unusable extends ProtoValue {
        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            var _ = in.skipField(in.getLastTag());
        }
    }

    static final class Message extends ProtoValue {
        private final int[] numbers;
        private final ProtoValue[] fields;

        /** @param needed by their numbers. Other fields are skipped. */
        Message(SortedMap<Integer, ProtoValue> needed) {
            numbers = needed.keySet().stream().mapToInt(Integer::intValue).toArray();
            fields = needed.values().toArray(ProtoValue[]::new);
        }

        @Override
        void clear() {
            super.clear();
            for (ProtoValue field : fields) field.clear();
        }

        @Override
        void read(CodedInputStream in, int wireType) throws IOException {
            require(WireFormat.WIRETYPE_LENGTH_DELIMITED, wireType);
            int outer = in.pushLimit(in.readRawVarint32());
            readFields(in);
            in.popLimit(outer);
        }

        void readFields(CodedInputStream in) throws IOException {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                int place = Arrays.binarySearch(numbers, WireFormat.getTagFieldNumber(tag));
                if (place >= 0) {
                    fields[place].read(in, WireFormat.getTagWireType(tag));
                    fields[place].present = true;
                } else if (!in.skipField(tag)) throw new IOException("a group ends that never began");
            }
        }
    }
}
