package io.tidetable.kafka.time;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.Optional;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** What a JSON value's schema says of one of its members. */
public sealed interface JsonMeaning {
    /** The JSON that the field must get in place of the parser's present token, which is no null, if it is another. */
    Optional<String> rewrite(JsonParser in);

    /** The schema gives the member a type, and no meaning beyond that. */
    record Plain() implements JsonMeaning {
        @Override
        public Optional<String> rewrite(JsonParser in) {
            return Optional.empty();
        }
    }

    record Time(TimeType.Conversion time) implements JsonMeaning {
        @Override
        public Optional<String> rewrite(JsonParser in) {
            JsonToken token = in.currentToken();
            if (token == JsonToken.VALUE_NUMBER_INT && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER)
                return Optional.of(Long.toString(time.ofCount(in.getLongValue())));
            if (token.isNumeric()) return Optional.of(Long.toString(time.ofReal(in.getDoubleValue())));
            if (token == JsonToken.VALUE_STRING && time.parsesText())
                return Optional.of(Long.toString(time.ofText(in.getString())));
            return Optional.empty();
        }
    }

    /** Kafka Connect writes a decimal as a number, or by default as the bytes of its unscaled value in base 64. */
    record Decimal(Catalog.Field field, String scale) implements JsonMeaning {
        /** Printing a longer decimal, or one of a larger scale, could hold up the reader. */
        private static final int MAX_SIZE = 256;

        @Override
        public Optional<String> rewrite(JsonParser in) {
            boolean takesText = field.type() == FieldType.STRING || field.type() == FieldType.BYTES;
            if (in.currentToken() != JsonToken.VALUE_STRING || takesText) return Optional.empty();
            return Optional.of(decode(in.getString()).stripTrailingZeros().toPlainString());
        }

        private BigDecimal decode(String text) {
            try {
                byte[] digits = Base64.getDecoder().decode(text);
                int places = Integer.parseInt(scale);
                if (Math.max(digits.length, Math.abs((long) places)) > MAX_SIZE)
                    throw Values.wrongType(field, "so long a decimal");
                return new BigDecimal(new BigInteger(digits), places);
            } catch (IllegalArgumentException e) {
                throw Values.wrongType(field, "a decimal that is not in base 64, or whose schema has no scale");
            }
        }
    }

    /** The branches of a union disagree, and a JSON value does not say which one it took. */
    record Ambiguous(Catalog.Field field, String registryParameter) implements JsonMeaning {
        @Override
        public Optional<String> rewrite(JsonParser in) {
            throw RefusedException.invalid(
                    ("the branches of the value's schema give field '%s' different types of time or decimal. Make them agree, or"
                                    + " drop the parameter %s and convert the value in the job")
                            .formatted(field.name(), registryParameter));
        }
    }
}
