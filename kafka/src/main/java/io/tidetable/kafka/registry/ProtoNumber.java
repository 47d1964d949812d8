package io.tidetable.kafka.registry;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Protobuf's scalar types that fit in 64 bits. A value is held as a long: an integer as itself, and a real as a double's bits. */
enum ProtoNumber {
    BOOL(WIRETYPE_VARINT),
    INT32(WIRETYPE_VARINT),
    INT64(WIRETYPE_VARINT),
    UINT32(WIRETYPE_VARINT),
    UINT64(WIRETYPE_VARINT),
    SINT32(WIRETYPE_VARINT),
    SINT64(WIRETYPE_VARINT),
    FIXED32(WIRETYPE_FIXED32),
    FIXED64(WIRETYPE_FIXED64),
    SFIXED32(WIRETYPE_FIXED32),
    SFIXED64(WIRETYPE_FIXED64),
    FLOAT(WIRETYPE_FIXED32),
    DOUBLE(WIRETYPE_FIXED64);

    final int wireType;

    ProtoNumber(int wireType) {
        this.wireType = wireType;
    }

    static Optional<ProtoNumber> named(String type) {
        return Stream.of(values())
                .filter(each -> each.name().toLowerCase(Locale.ROOT).equals(type))
                .findFirst();
    }

    boolean isReal() {
        return this == FLOAT || this == DOUBLE;
    }

    long read(CodedInputStream in) throws IOException {
        return switch (this) {
            case BOOL, INT64, UINT64 -> in.readInt64();
            case INT32 -> in.readInt32();
            case UINT32 -> Integer.toUnsignedLong(in.readUInt32());
            case SINT32 -> in.readSInt32();
            case SINT64 -> in.readSInt64();
            case FIXED32 -> Integer.toUnsignedLong(in.readFixed32());
            case SFIXED32 -> in.readSFixed32();
            case FIXED64, SFIXED64, DOUBLE -> in.readFixed64();
            case FLOAT -> Double.doubleToRawLongBits(in.readFloat());
        };
    }

    /** Reads a declared default, by the rules for a .proto file's literals. */
    long parse(String literal) {
        return switch (this) {
            case BOOL -> literal.equals("true") ? 1 : 0;
            case FLOAT -> Double.doubleToRawLongBits((float) real(literal));
            case DOUBLE -> Double.doubleToRawLongBits(real(literal));
            default -> integer(literal).longValue();
        };
    }

    void set(Target target, long value) {
        switch (this) {
            case BOOL -> target.setBoolean(value != 0);
            case UINT64, FIXED64 -> target.setUnsigned(value);
            case FLOAT, DOUBLE -> target.setReal(Double.longBitsToDouble(value));
            default -> target.setInteger(value);
        }
    }

    private static BigInteger integer(String literal) {
        if (literal.startsWith("-")) return integer(literal.substring(1)).negate();
        if (literal.matches("0[xX].*")) return new BigInteger(literal.substring(2), 16);
        return new BigInteger(literal, literal.startsWith("0") ? 8 : 10);
    }

    private static double real(String literal) {
        if (literal.startsWith("-")) return -real(literal.substring(1));
        if (literal.equals("inf")) return Double.POSITIVE_INFINITY;
        if (literal.equals("nan")) return Double.NaN;
        return literal.matches("0[xX].*|[0-9]+") ? integer(literal).doubleValue() : Double.parseDouble(literal);
    }
}
