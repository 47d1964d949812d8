package io.tidetable.wire;

/**
 * A test of one field, in a query's filter or a conditional update.
 *
 * <p>Numbers are compared by value. NaN equals itself, and is neither less nor greater than anything. Strings and bytes are compared
 * by their unsigned bytes, choices by the order of their declaration, and false is less than true. Vectors can only be equal.
 *
 * @param value in its {@link Packed} form
 */
public record Condition(int field, Comparison comparison, byte[] value) {
    /** How the field must stand to the value. Logged updates store the ordinal. */
    public enum Comparison {
        EQUAL(":"),
        LESS("<"),
        AT_MOST("<="),
        GREATER(">"),
        AT_LEAST(">=");

        private final String symbol;

        Comparison(String symbol) {
            this.symbol = symbol;
        }

        public String symbol() {
            return symbol;
        }

        /** @param order negative, zero or positive, as the field is less than, equal to or greater than the value */
        public boolean accepts(int order) {
            return switch (this) {
                case EQUAL -> order == 0;
                case LESS -> order < 0;
                case AT_MOST -> order <= 0;
                case GREATER -> order > 0;
                case AT_LEAST -> order >= 0;
            };
        }
    }
}
