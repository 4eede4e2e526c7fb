package io.ruthven.monitor.book;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.InstrumentEntry;
import java.util.List;
import java.util.Locale;

/**
 * What rows can be selected, grouped or limited by.
 *
 * @param attributeIndex the index of an attribute's name, or -1 for a built-in field
 */
public record Field(String name, AttributeOwner owner, int attributeIndex) {
    public static final Field SYMBOL = new Field("symbol", AttributeOwner.INSTRUMENT, -1);

    static final List<Field> BUILT_IN = List.of(
            new Field("desk", AttributeOwner.ACCOUNT, -1),
            new Field("account_name", AttributeOwner.ACCOUNT, -1),
            new Field("account_id", AttributeOwner.ACCOUNT, -1),
            new Field("currency", AttributeOwner.INSTRUMENT, -1),
            SYMBOL,
            new Field("instrument_id", AttributeOwner.INSTRUMENT, -1));

    public static String normalizeName(String name) {
        return Attributes.normalizeName(name);
    }

    /** Returns equal strings exactly for the values that {@link String#CASE_INSENSITIVE_ORDER} treats as equal. */
    public static String foldCase(String value) {
        for (int index = 0; index < value.length(); index++) {
            if (value.charAt(index) > Byte.MAX_VALUE) {
                int[] folded = value.codePoints()
                        .map(codePoint -> Character.toLowerCase(Character.toUpperCase(codePoint)))
                        .toArray();
                return new String(folded, 0, folded.length);
            }
        }
        return value.toLowerCase(Locale.ROOT);
    }

    public boolean isOfAccounts() {
        return owner == AttributeOwner.ACCOUNT;
    }

    /** Requires {@link #isOfAccounts}. The result is empty for an account without a value. */
    public String getValue(AccountRows rows) {
        return switch (name) {
            case "desk" -> rows.account.desk();
            case "account_name" -> rows.account.name();
            case "account_id" -> Integer.toString(rows.account.id());
            default -> rows.attributes.getValue(attributeIndex);
        };
    }

    public String getValue(InstrumentEntry entry) {
        return switch (name) {
            case "currency" -> entry.instrument().currency();
            case "symbol" -> entry.instrument().symbol();
            case "instrument_id" -> Integer.toString(entry.instrument().id());
            default -> entry.attributes().getValue(attributeIndex);
        };
    }
}
